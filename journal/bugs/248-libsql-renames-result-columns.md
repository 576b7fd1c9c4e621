# Bug 248: the `libsql` packages rename result columns that have no alias

- **Status:** closed, because the driver is [refused](../refused-drivers.md). The workarounds and cases below that served only that driver are deleted.
- **Found by:** a model-run check of the clients.
- **Case:** `tests/cases/clients/libsql_renames_result_columns.py`, an expected failure.
- **Symptom:** in Node.js, `SELECT count(*)` returns the key `count (*)`. An outer query's `"count(*)"` then is a string, so its `WHERE` matches other rows. A view is stored with the changed names.
- **Cause:** as in bug 214, the packages parse each statement and print it anew, with other spacing. SQLite names a column by its text.
- **Why the server cannot restore the text:** the case records the requests for views of `max(price)` and `max (price)`, and they are equal byte for byte.

Rejected, by reading:

| Option | Why not |
|---|---|
| Refuse the `describe` of such a statement, as for bug 214 | That refuses every `SELECT count(*)`, which is correct when it is read by index |
| Run the text of an earlier `describe` that has the same tokens | Nothing links the two requests: a prepared statement runs later, on other streams and servers. Names would depend on a cache |
| Remove the space before `(` | It is a guess, which breaks references to `"count (*)"` that work now, and does not restore `a+b` |
