# The Debian package

CPack packed whatever `make all` had built, tests included, without Debian's hardening flags, and copied `docs/` to a place from which its links to `../examples` led nowhere.

debhelper now builds only the two programs. It writes into the source and its parent, so `packaging/build-deb` gives it a copy.

- **A second compilation in `make test`** would double its build on two cores. The test packs the programs that are already built, through the same rules. CI builds the real package, and runs the same test on it.
- **dh-python** was tried. Its `py3compile` ignores `DPKG_ROOT`, so the package could no longer be installed into an image's folder. The client is plain files, and goes without.
- **dh_installsystemd** of Debian 12 does not see units in `/usr/lib`, and by default restarts daemons. The package keeps its own two short scripts.
- **Links.** The manual links to tests, sources and the journal, and the project has no public address to point those at. `packaging/install-docs` turns each into the file's path in the source.
