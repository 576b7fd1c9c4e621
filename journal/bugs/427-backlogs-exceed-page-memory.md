# Bug 427: in a store outage, backlogs take four times `--page-memory`

- **Status:** open. No fix has been tried.
- **Found by:** a model-run check of the core.
- **Case:** `tests/cases/overload/outage_backlogs_exceed_page_memory.py`.
- **Cause:** no budget counts a member's entries, and each snapshot of the write-ahead log copies all of them.
