// Polls the admin API and renders it. Values enter the document only as text nodes.

/**
 * @typedef {{name: string, owner: ?string, standby: ?string, witness: ?string,
 *   durability: ?string, is_replicating: boolean, txid: number, state: string,
 *   page_size: number, page_count: number, missing_page_count: number, fill_paused: boolean,
 *   fill_pages_per_second: number, fill_error: ?string, presence_map: number[]}} Tenant
 * @typedef {{tenant: string, previous_owner: ?string, unix_ms: number, takeover_ms: number}} Failover
 * @typedef {{id: string, rack: string, address: string, state: string, owned_tenant_count: number,
 *   standby_tenant_count: number, owned_bytes: number, failover_count: number,
 *   recent_failovers: Failover[]}} Server
 */

const MIN_POLL_INTERVAL_MS = 500;
const MAX_POLL_INTERVAL_MS = 10_000;
const REQUEST_TIMEOUT_MS = 30_000;
/** The data is stale once an answer is overdue by this much. */
const MAX_ANSWER_DELAY_MS = 3000;
const LIVENESS_CHECK_INTERVAL_MS = 250;
/** Describing a closed tenant reads the bucket, so it is done rarely and a few at a time. */
const CLOSED_TENANT_REFRESH_MS = 300_000;
const MAX_CLOSED_TENANT_REQUEST_COUNT = 3;
const MAX_TENANT_ROW_COUNT = 100;
const MAX_FAILOVER_ROW_COUNT = 20;
const PRESENCE_BUCKET_COUNT = 128;
const STATE_ORDER = ["incomplete", "complete", "no_owner_reported"];
/** @type {Record<string, string>} */
const SERVER_STATE_CLASSES = { up: "healthy", draining: "warning" };

/** @type {{servers: Server[], tenants: Tenant[]}} */
let cluster = { servers: [], tenants: [] };
/** When the last good answer arrived. The wall clock also runs while the computer is suspended. */
let answeredAtMs = 0;
let pollIntervalMs = MIN_POLL_INTERVAL_MS;
/** Why the last poll failed, if it did. */
let pollError = "";
/** @type {Map<string, {requestedAtMs: number, tenant?: Tenant}>} */
const closedTenants = new Map();
let closedTenantRequestCount = 0;
/** @type {Tenant[]} */
let shownTenants = [];

/** @param {string} id */
const getElement = (id) => /** @type {HTMLInputElement} */ (document.getElementById(id));

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(content: Node | string | null, className?: string) => HTMLElement} */
const createCell = (content, className = "") => createElement("td", className, content ?? "–");

/** @type {<T>(items: T[], getValue: (item: T) => number) => number} */
const computeSum = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

/** @type {(left: string, right: string) => number} */
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  const value = byteCount / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {Tenant} tenant */
function createDurabilityCell(tenant) {
  const usesBucket = tenant.durability === "replicated" && tenant.state !== "closed" && !tenant.is_replicating;
  if (usesBucket) return createCell("replicated · via bucket", "warning");
  return createCell(tenant.page_size ? tenant.durability : null, "muted");
}

/** @param {Tenant} tenant */
function createFillCell(tenant) {
  if (tenant.state !== "incomplete") return createCell(tenant.state.replaceAll("_", " "), "muted");
  const percent = `${Math.floor(100 * (1 - tenant.missing_page_count / Math.max(1, tenant.page_count)))}%`;
  if (tenant.fill_error) return createCell(`${percent} · ${tenant.fill_error}`, "error");
  if (tenant.fill_paused) return createCell(`${percent} · paused`, "warning");
  if (!tenant.fill_pages_per_second) return createCell(percent);
  return createCell(`${percent} · ${formatDuration(tenant.missing_page_count / tenant.fill_pages_per_second)} left`);
}

/** @param {Tenant} tenant */
function createPresenceMap(tenant) {
  const map = createElement("div", "presence-map");
  map.title = `${tenant.missing_page_count} of ${tenant.page_count} pages are missing`;
  const bucketCount = tenant.owner ? PRESENCE_BUCKET_COUNT : 1;
  for (let index = 0; index < bucketCount; index++) {
    const bucket = map.appendChild(document.createElement("i"));
    const percent = tenant.state === "complete" ? 100 : (tenant.presence_map[index] ?? 0);
    bucket.style.setProperty("--percent", `${percent}%`);
  }
  return map;
}

function renderSummary() {
  const { servers, tenants } = cluster;
  const incomplete = tenants.filter((tenant) => tenant.state === "incomplete");
  const { up = [], ...others } = Object.groupBy(servers, (server) => server.state);
  const otherCounts = Object.entries(others).map(([state, members]) => `${members?.length} ${state}`);
  /** @type {Record<string, string>} */
  const notes = { "Servers up": otherCounts.join(" · "), Failovers: "since each server started" };
  const unreportedCount = tenants.filter((tenant) => tenant.state === "no_owner_reported").length;
  if (unreportedCount) notes.Tenants = `${unreportedCount.toLocaleString()} with no owner reported`;
  const figures = {
    "Servers up": `${up.length} of ${servers.length}`,
    Tenants: tenants.length.toLocaleString(),
    Failovers: computeSum(servers, (server) => server.failover_count).toLocaleString(),
    "Serving with holes": incomplete.length.toLocaleString(),
    "Left to fill": formatBytes(computeSum(incomplete, (tenant) => tenant.missing_page_count * tenant.page_size)),
    "Fill rate": `${formatBytes(computeSum(incomplete, (tenant) => tenant.fill_pages_per_second * tenant.page_size))}/s`,
  };
  const cards = Object.entries(figures).map(([name, value]) =>
    createElement(
      "div",
      "card",
      createElement("dt", "", name),
      createElement("dd", "", value, createElement("small", "", notes[name] ?? "")),
    ),
  );
  getElement("summary").replaceChildren(...cards);
}

/** @param {Server} server */
function createServerRow(server) {
  const load = `${server.owned_tenant_count} owned · ${server.standby_tenant_count} standby · ${formatBytes(server.owned_bytes)}`;
  const name = createElement("span", `indicator ${SERVER_STATE_CLASSES[server.state] ?? "error"}`, server.id);
  name.title = server.address;
  const text = { up: load, draining: `draining · ${load}` }[server.state] ?? server.state;
  return createElement("div", "server", name, createElement("small", "", text));
}

function renderRacks() {
  const servers = cluster.servers.toSorted((a, b) => compareNames(a.rack, b.rack) || compareNames(a.id, b.id));
  const cards = [...Map.groupBy(servers, (server) => server.rack)].map(([rack, members]) =>
    createElement("div", "card", createElement("h3", "", rack), ...members.map(createServerRow)),
  );
  getElement("racks").replaceChildren(...cards);
}

/**
 * The list has only the name of a tenant that no owner reported. Returns what is known of it, and requests more.
 * @param {Tenant} tenant
 */
function getTenantDetails(tenant) {
  if (tenant.page_size) {
    closedTenants.delete(tenant.name);
    return tenant;
  }
  const entry = closedTenants.get(tenant.name) ?? { requestedAtMs: 0 };
  const isDue = Date.now() - entry.requestedAtMs > CLOSED_TENANT_REFRESH_MS;
  if (isDue && closedTenantRequestCount < MAX_CLOSED_TENANT_REQUEST_COUNT) {
    closedTenants.set(tenant.name, Object.assign(entry, { requestedAtMs: Date.now() }));
    closedTenantRequestCount += 1;
    fetchJson(`tenants/${encodeURIComponent(tenant.name)}`)
      .then(
        (details) => Object.assign(entry, { tenant: details }),
        () => {},
      )
      .finally(() => {
        closedTenantRequestCount -= 1;
        renderTenantRows();
      });
  }
  return entry.tenant?.state === "closed" ? entry.tenant : tenant;
}

function renderTenantRows() {
  const rows = shownTenants
    .map(getTenantDetails)
    .map((tenant) =>
      createElement(
        "tr",
        tenant.state,
        createCell(tenant.name),
        createCell(tenant.owner),
        createCell(tenant.standby, "muted"),
        createCell(tenant.witness, "muted"),
        createDurabilityCell(tenant),
        createCell(tenant.page_size ? formatBytes(tenant.page_count * tenant.page_size) : null, "number"),
        createCell(tenant.page_size ? tenant.txid.toLocaleString() : null, "number"),
        createCell(createPresenceMap(tenant)),
        createFillCell(tenant),
      ),
    );
  getElement("tenants").replaceChildren(...rows);
}

function renderTenants() {
  const filter = getElement("filter").value.trim().toLowerCase();
  /** @param {Tenant} tenant */
  const getRank = (tenant) => {
    if (tenant.name.toLowerCase() === filter) return -STATE_ORDER.length - 1;
    const isExactOwner = tenant.owner?.toLowerCase() === filter;
    return STATE_ORDER.indexOf(tenant.state) - (isExactOwner ? STATE_ORDER.length : 0);
  };
  const matches = cluster.tenants
    .filter((tenant) => [tenant.name, tenant.owner].some((text) => text?.toLowerCase().includes(filter)))
    .sort((a, b) => getRank(a) - getRank(b) || compareNames(a.name, b.name));
  shownTenants = matches.slice(0, MAX_TENANT_ROW_COUNT);
  renderTenantRows();
  const total = cluster.tenants.length;
  const note =
    shownTenants.length < total ? `Showing ${shownTenants.length} of ${total.toLocaleString()} tenants.` : "";
  getElement("tenants-note").textContent =
    total === 0 ? "No tenants. Add one with pagefill import or pagefill create." : note;
}

function renderFailovers() {
  const failovers = cluster.servers
    .flatMap((server) => server.recent_failovers.map((failover) => ({ ...failover, owner: server.id })))
    .sort((a, b) => b.unix_ms - a.unix_ms)
    .slice(0, MAX_FAILOVER_ROW_COUNT);
  const scaleMs = Math.max(200, ...failovers.map((failover) => failover.takeover_ms));
  const rows = failovers.map((failover) => {
    const bar = createElement("div", "duration-bar");
    bar.style.width = `${(100 * failover.takeover_ms) / scaleMs}%`;
    const texts = [
      new Date(failover.unix_ms).toLocaleString(),
      failover.tenant,
      failover.previous_owner,
      failover.owner,
    ];
    const duration = createCell(`${Math.round(failover.takeover_ms)} ms`, "number");
    return createElement("tr", "", ...texts.map((text) => createCell(text)), duration, createCell(bar));
  });
  getElement("failovers").replaceChildren(...rows);
  const total = computeSum(cluster.servers, (server) => server.failover_count);
  const note = rows.length < total ? `Showing ${rows.length} of ${total.toLocaleString()} failovers.` : "";
  getElement("failovers-note").textContent = total === 0 ? "None." : note;
}

/** Says whether the page is live. Only the age of the last good answer can show that its server hangs. */
function renderLiveness() {
  const ageMs = Math.abs(Date.now() - (answeredAtMs || performance.timeOrigin));
  const isOverdue = ageMs > pollIntervalMs + MAX_ANSWER_DELAY_MS;
  const problem = pollError || (isOverdue ? `${location.host} is not answering.` : "");
  const age = answeredAtMs ? ` The figures below are ${formatDuration(ageMs / 1000)} old.` : "";
  const isSigningIn = !getElement("sign-in").hidden && !answeredAtMs;
  setText("alert", problem && `Not live: ${problem}${age}`);
  getElement("alert").hidden = !problem || isSigningIn;
  getElement("dashboard").classList.toggle("stale", Boolean(problem));
  document.title = problem && !isSigningIn ? "Not live · pagefill" : "pagefill";
  const isLive = !problem && answeredAtMs > 0;
  getElement("connection").className = isLive ? "indicator healthy" : "";
  setText("connection", isLive ? `Live from ${location.host}` : problem ? "" : "Connecting");
}

/**
 * Leaves an unchanged text alone, as a screen reader would announce it again.
 * @type {(id: string, text: string) => void}
 */
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** A failed request, with a message for people. */
class RequestError extends Error {
  /** @type {number | undefined} */
  status;
}

/** @param {string} path */
async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const headers = token ? { Authorization: `Bearer ${token}` } : undefined;
  const response = await fetch(`admin/v1/${path}`, { headers, signal }).catch(() => undefined);
  const body = await response?.json().catch(() => undefined);
  if (response?.ok && body) return body;
  let message = `${location.host} ${signal.aborted ? "is not answering" : "cannot be reached"}.`;
  if (response && !signal.aborted) {
    message = `${body?.message ?? `${location.host} answered with HTTP status ${response.status} and no data`}.`;
  }
  throw Object.assign(new RequestError(message), { status: response?.status });
}

async function pollCluster() {
  const token = sessionStorage.getItem("token");
  try {
    const [servers, tenants] = await Promise.all([fetchJson("nodes"), fetchJson("tenants")]);
    cluster = { servers, tenants };
    for (const render of [renderSummary, renderRacks, renderTenants, renderFailovers]) render();
    [answeredAtMs, pollError] = [Date.now(), ""];
    getElement("dashboard").hidden = false;
    getElement("sign-in").hidden = true;
  } catch (error) {
    if (!(error instanceof RequestError)) console.error(error);
    pollError = error instanceof RequestError ? error.message : "the answer has an unknown form; reload the page.";
    if (error instanceof RequestError && (error.status === 401 || error.status === 403)) {
      getElement("sign-in").hidden = false;
      if (token && token === sessionStorage.getItem("token")) {
        sessionStorage.removeItem("token");
        setText("sign-in-error", `The token was refused: ${error.message}`);
      }
    }
  }
  renderLiveness();
}

getElement("filter").addEventListener("input", renderTenants);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.replace(/[\s\p{Cf}]/gu, "");
  const invalidCharacter = token.match(/[^!-~]/u)?.[0];
  setText("sign-in-error", invalidCharacter ? `“${invalidCharacter}” cannot be part of a token; copy it again.` : "");
  if (!invalidCharacter) sessionStorage.setItem("token", token);
  getElement("token").value = "";
});
setInterval(renderLiveness, LIVENESS_CHECK_INTERVAL_MS);

// The interval grows while answers are slow, so an open page costs a large cluster little.
// One slow answer does not change it.
for (let previousDurationMs = 0; ;) {
  const startedAtMs = performance.now();
  if (!document.hidden) await pollCluster();
  const durationMs = performance.now() - startedAtMs;
  pollIntervalMs = Math.max(
    MIN_POLL_INTERVAL_MS,
    Math.min(4 * durationMs, 4 * previousDurationMs, MAX_POLL_INTERVAL_MS),
  );
  previousDurationMs = durationMs;
  await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
}
