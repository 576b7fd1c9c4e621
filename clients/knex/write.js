// Sends a request that can commit, so that a read settles it once its outcome is reported as unknown.
// crates/pagefill-server/README.md describes the headers.

const { randomUUID } = require("node:crypto");
const timers = require("node:timers/promises");
const { Deadline } = require("./deadline.js");
const { isUnsentRequest } = require("./error.js");

/**
 * @typedef {InstanceType<typeof Deadline>} RequestDeadline
 * @typedef {{ status: number, headers: Headers, text: string, code?: string }} Reply
 * @typedef {(url: URL, headers: Record<string, string>, body: string, deadline: RequestDeadline, checkProgress?: ProgressCheck) => Promise<Reply>} Post
 * @typedef {(deadline: RequestDeadline) => Promise<boolean>} ProgressCheck
 * @typedef {(headers: Record<string, string>, deadline: RequestDeadline) => Promise<boolean>} Ping
 * @typedef {{ timeMs: number, receivedAt: number, position: string | null, isProxy: boolean }} Origin
 */

/** This long after a deadline, a request with a key or without one cannot begin to commit. */
const KEYED_MARGIN_MS = 2000;
const UNKEYED_MARGIN_MS = 5000;
const RETRY_DELAY_MS = 200;
const MAX_KEY_COUNT = 3;
/** The monotonic clock drifts by much less than a second in this time. */
const MAX_ORIGIN_AGE_MS = 60_000;
const MAX_ORIGIN_COUNT = 10_000;

/**
 * The store's time and the tenant's position, by the URL of the tenant's keyed endpoint. The host's
 * wall clock is never used: if it were ahead, a delayed request would look recent.
 * @type {Map<string, Origin>}
 */
const origins = new Map();

/**
 * @param {string} message
 * @returns {Reply} The refusal of a request that was not applied.
 */
function createRefusal(message) {
  const code = "UNAVAILABLE";
  const headers = new Headers({ "content-type": "application/json" });
  return { status: 503, headers, text: JSON.stringify({ code, message }), code };
}

/**
 * @param {Post} post
 * @param {URL} keyedUrl
 * @param {Record<string, string>} headers
 * @param {string} body
 * @param {RequestDeadline} deadline
 * @param {ProgressCheck} [checkProgress]
 * @returns {Promise<Reply>}
 */
async function postKeyed(post, keyedUrl, headers, body, deadline, checkProgress) {
  const reply = await post(keyedUrl, headers, body, deadline, checkProgress);
  const timeMs = Number(reply.headers.get("pagefill-time"));
  if (timeMs > 0) {
    if (origins.size >= MAX_ORIGIN_COUNT) {
      origins.clear();
    }
    const position = reply.headers.get("pagefill-position");
    const isProxy = reply.headers.has("pagefill-proxy");
    origins.set(keyedUrl.href, { timeMs, receivedAt: performance.now(), position, isProxy });
  }
  return reply;
}

/**
 * @param {Post} post
 * @param {URL} keyedUrl
 * @param {RequestDeadline} deadline
 * @returns {Promise<Origin>}
 */
async function fetchOrigin(post, keyedUrl, deadline) {
  const findOrigin = () => {
    const origin = origins.get(keyedUrl.href);
    return origin && performance.now() - origin.receivedAt < MAX_ORIGIN_AGE_MS ? origin : undefined;
  };
  const reply = findOrigin() ? undefined : await postKeyed(post, keyedUrl, {}, "", deadline);
  const origin = findOrigin();
  if (!origin) {
    throw new Error(
      `${keyedUrl} has answered with status ${reply?.status} and without the header Pagefill-Time; ` +
        "upgrade the servers and then each `pagefill proxy` before this client; " +
        "servers older than release 0059abb1 must first be upgraded to that release",
    );
  }
  return origin;
}

/**
 * @param {Origin} origin
 * @param {number} time On the monotonic clock.
 * @returns {number} A time that the store's clock has reached by then.
 */
function convertTime(origin, time) {
  return Math.floor(origin.timeMs + time - origin.receivedAt);
}

/**
 * Repeats `sendSettlement` until the tenant's owner answers it, or `expiresAt` has passed.
 * @param {() => Promise<Reply>} sendSettlement
 * @param {number} expiresAt
 * @param {Error} cause Why the outcome is in doubt.
 * @returns {Promise<Reply>}
 */
async function settleWrite(sendSettlement, expiresAt, cause) {
  while (performance.now() < expiresAt) {
    const reply = await sendSettlement().catch(() => undefined);
    if (reply && (reply.status === 200 || reply.code === "STREAM_EXPIRED")) {
      return reply;
    }
    if (reply?.code === "NOT_APPLIED") {
      return createRefusal(`the write was not applied: ${cause.message}`);
    }
    const isObsolete = reply?.headers.get("pagefill-key-refused") === "obsolete";
    if (isObsolete || reply?.headers.has("pagefill-final") || reply?.code === "TENANT_NOT_FOUND") {
      break;
    }
    await timers.setTimeout(RETRY_DELAY_MS);
  }
  throw cause;
}

/**
 * Sends a pipeline under a timed key.
 * @param {Post} post
 * @param {URL} keyedUrl
 * @param {string} body
 * @param {Origin} origin
 * @param {RequestDeadline} deadline
 * @param {boolean} mayCommit If false, the key serves only renewals, and is never settled.
 * @returns {Promise<Reply>}
 */
async function sendWithKey(post, keyedUrl, body, origin, deadline, mayCommit) {
  const key = randomUUID();
  const times = `time=${convertTime(origin, performance.now())}; deadline=${convertTime(origin, deadline.time)}`;
  const parameters = origin.position ? `${times}; position=${origin.position}` : times;
  /** @type {(attempt: string, deadline: RequestDeadline, checkProgress?: ProgressCheck) => Promise<Reply>} */
  const sendCopy = (attempt, deadline, checkProgress) => {
    /** @type {Record<string, string>} */
    const headers = { "idempotency-key": key, "pagefill-attempt": `${attempt}; ${parameters}` };
    // Without this header, a proxy applies its ordinary timeout even to a schema change.
    if (origin.isProxy) {
      headers["pagefill-timeout-ms"] = String(
        Math.max(1, Math.ceil(deadline.maxTime - performance.now())),
      );
    }
    return postKeyed(post, keyedUrl, headers, body, deadline, checkProgress);
  };
  // A renewal names only the present deadline, which a settlement waits out. Its success then moves that.
  /** @type {ProgressCheck} */
  const sendRenewal = async (renewalDeadline) => {
    const renewal = JSON.stringify({ deadline_ms: convertTime(origin, deadline.time) });
    const url = new URL("renewal", keyedUrl);
    return (await post(url, { "idempotency-key": key }, renewal, renewalDeadline)).status === 204;
  };
  if (!mayCommit) {
    return sendCopy("first", deadline, sendRenewal);
  }
  const settle = (/** @type {Error} */ cause) => {
    const settlementDeadline = new Deadline(deadline.time + KEYED_MARGIN_MS - performance.now());
    return settleWrite(
      () => sendCopy("settle", settlementDeadline),
      settlementDeadline.time,
      cause,
    );
  };
  return sendCopy("first", deadline, sendRenewal).then(
    (reply) =>
      reply.code === "OUTCOME_UNKNOWN" && !reply.headers.has("pagefill-key-refused")
        ? settle(new Error(JSON.parse(reply.text).message))
        : reply,
    (error) => (isUnsentRequest(error) ? Promise.reject(error) : settle(error)),
  );
}

/**
 * Sends a request of a transaction that a proxy keeps, and replays under keys of its own. Only the
 * deadline settles it.
 * @param {Post} post
 * @param {URL} url
 * @param {string} body
 * @param {Origin} origin
 * @param {RequestDeadline} deadline
 * @returns {Promise<Reply>}
 */
async function sendWithDeadline(post, url, body, origin, deadline) {
  const headers = { "pagefill-deadline": String(convertTime(origin, deadline.time)) };
  try {
    return await post(url, headers, body, deadline);
  } catch (error) {
    if (!isUnsentRequest(error)) {
      await timers.setTimeout(deadline.time + UNKEYED_MARGIN_MS - performance.now());
    }
    throw error;
  }
}

/**
 * @param {Post} post Rejects unless a pagefill server has answered, or the request cannot have reached one.
 * @param {URL} url Of the pipeline endpoint.
 * @param {string} body
 * @param {boolean} isWholeStream Whether the pipeline opens and closes its stream.
 * @param {RequestDeadline} deadline
 * @param {Ping} [sendPing] Only for a request that cannot commit. It renews `deadline` in a
 *   proxy's transaction, which has no key.
 * @returns {Promise<Reply>} It rejects only if the outcome is unknown, or the request has not left.
 */
async function sendWrite(post, url, body, isWholeStream, deadline, sendPing) {
  const keyedUrl = new URL("../v3/keyed/pipeline", url);
  for (let keyCount = 1; ; keyCount++) {
    const origin = await fetchOrigin(post, keyedUrl, deadline).catch((error) => error.message);
    if (typeof origin === "string") {
      return createRefusal(`the write was not sent: ${origin}`);
    }
    if (origin.isProxy && sendPing) {
      const headers = { "pagefill-request-id": randomUUID() };
      return post(url, headers, body, deadline, (pingDeadline) => sendPing(headers, pingDeadline));
    }
    if (origin.isProxy && !isWholeStream) {
      const reply = await sendWithDeadline(post, url, body, origin, deadline);
      // A monotonic clock that has stopped makes the deadline too early.
      if (reply.code === "UNAVAILABLE") {
        origins.delete(keyedUrl.href);
      }
      return reply;
    }
    const reply = await sendWithKey(post, keyedUrl, body, origin, deadline, !sendPing);
    // The key's only copy has not run, and the refusal has corrected the origin.
    if (!reply.headers.has("pagefill-key-refused")) {
      return reply;
    }
    if (keyCount === MAX_KEY_COUNT) {
      return createRefusal(JSON.parse(reply.text).message);
    }
  }
}

module.exports = { sendWrite };
