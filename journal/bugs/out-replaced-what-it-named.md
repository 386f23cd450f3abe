# `--out` replaced whatever it named

**How it showed.** `approve --out` destroyed another secret key, and turned a link to a device into a regular file. It exited 0. `config show --save` did the same, and `config sign --out` replaced links.

**Found by** a model that had not written the code.

**Cause.** The output is renamed over the name that it is given. Only `config sign` looked at what was there, and it followed links.

**Fix.** All three ask `cli/output_file`, which lets a command replace only a regular file that is empty or of its own kind. `config cosign` rewrites the file to which a link leads.

**Cost.** A script that names a link must name the file.

**Test.** `tests/cluster/test_output_files.py`, and `test_it_refuses_what_cannot_work_and_signs_nothing` in `tests/cluster/test_signing.py`.
