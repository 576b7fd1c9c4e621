// The time by which a request needs its response. That of a schema change moves while it is running.

const timers = require("node:timers/promises");

/** As in the drivers. It exceeds the servers' default `--schema-change-timeout`. */
const SCHEMA_CHANGE_TIMEOUT_MS = 24 * 3600 * 1000;
const MAX_CHECK_INTERVAL_MS = 1000;

class Deadline {
  #timeoutMs;

  /**
   * @param {number} timeoutMs
   * @param {boolean} isRenewable
   */
  constructor(timeoutMs, isRenewable = false) {
    this.#timeoutMs = timeoutMs;
    this.isRenewable = isRenewable;
    /** On the monotonic clock. */
    this.time = performance.now() + timeoutMs;
    this.maxTime = this.time + (isRenewable ? SCHEMA_CHANGE_TIMEOUT_MS : 0);
  }

  /**
   * Calls `sendRequest` with a signal that aborts at the deadline. Whenever `checkProgress` resolves
   * to true before that, a renewable deadline moves to one timeout later.
   * @template T
   * @param {(signal: AbortSignal) => Promise<T>} sendRequest
   * @param {(deadline: Deadline) => Promise<boolean>} [checkProgress]
   * @returns {Promise<T>}
   */
  async limitRequest(sendRequest, checkProgress) {
    if (!this.isRenewable || !checkProgress) {
      return sendRequest(
        AbortSignal.timeout(Math.max(1, Math.ceil(this.time - performance.now()))),
      );
    }
    const controller = new AbortController();
    const { signal } = controller;
    const renewUntilTimeout = async () => {
      const intervalMs = Math.min(MAX_CHECK_INTERVAL_MS, this.#timeoutMs / 6);
      while (performance.now() < this.time) {
        await timers.setTimeout(intervalMs, undefined, { signal });
        const isRunning = await checkProgress(new Deadline(this.#timeoutMs / 3)).catch(() => false);
        if (isRunning && !signal.aborted) {
          this.time = Math.min(this.maxTime, performance.now() + this.#timeoutMs);
        }
      }
      controller.abort(new Error(`no progress of the schema change in ${this.#timeoutMs} ms`));
    };
    // It rejects only when the request has ended.
    renewUntilTimeout().catch(() => {});
    try {
      return await sendRequest(signal);
    } finally {
      controller.abort();
    }
  }
}

module.exports = { Deadline };
