"""Code that several cases share, by subject."""
