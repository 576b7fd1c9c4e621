"""A Django database backend for pagefill, with real transactions."""
