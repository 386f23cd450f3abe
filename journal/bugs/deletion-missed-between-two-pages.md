# `apply` missed a deletion between two pages of a listing

**How it showed.** `apply` was held up between two pages while thousands of keys were deleted. Its program kept a deleted key, and a job that waited for that deletion ran.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Each page says up to which seq the node has forgotten deletions, and the client kept only the first page's word. A key could thus be on the first page, and its deletion on none.

**Fix.** The client reads that seq on every page. If the node has forgotten a deletion from after the listing began, the client lists again. After three tries it gives up, and `apply` asks later.

**Test.** `tests/cluster/test_paged_listing.py`.
