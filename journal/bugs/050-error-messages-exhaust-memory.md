# Bug 50: error messages exhausted a server's memory

- **Found by:** a model-run stress check.
- **Cases:** `tests/cases/overload/error_messages_exhaust_memory_of_every_server.py`.
- **Symptom:** a pipeline of 50 kB made the owner hold gigabytes, and then the standby.
- **Cause:** SQLite quotes values in its messages, and errors counted toward no limit.
- **Fix:** a message is cut at 16 KiB and counts toward `--max-response-size` or `--max-cursor-size`. Past the
  limit it is cut at 128 bytes. A cursor's further steps are then refused, which also bounds their column
  names.
- **Tests:** `failures::error_messages_count_toward_the_size_of_a_result`.
- **Cost:** longer messages are truncated.
