# Bug 338: an automatic extension's functions were replaced by the server's

- **Status:** fixed.
- **Found by:** a model-run check of the C library against SQLite's API.
- **Symptom:** a query with the extension's Unicode-aware `lower` found no row, without an error.
- **Cause:** extensions ran inside the open, before the tenant was attached. Their table of routines also bypassed the library's functions.
- **Fix:** the library registers its own automatic extension first, which attaches the tenant. The build points the table of routines at the exported functions. So an extension's calls are handled as the program's are. Modules and the `CURRENT_` and `->` functions count as definitions too.
- **Test:** `tests/cases/clients/c_library_ignores_functions_of_auto_extension.py`, and `test_automatic_extension_reaches_the_tenant_through_its_routines` in `tests/clients/test_c_library.py`.
