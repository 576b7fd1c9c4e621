// Polls the admin API and renders it. Values enter the document only as text nodes.

/**
 * @typedef {{name: string, owner: ?string, standby: ?string, txid: number, state: string,
 *   page_size: number, page_count: number, missing_page_count: number, fill_paused: boolean,
 *   fill_pages_per_second: number, fill_error: ?string, presence_map: number[]}} Tenant
 * @typedef {{tenant: string, previous_owner: ?string, unix_ms: number, takeover_ms: number}} Failover
 * @typedef {{id: string, rack: string, address: string, state: string, owned_tenant_count: number,
 *   standby_tenant_count: number, owned_bytes: number, recent_failovers: Failover[]}} Server
 */

const MIN_POLL_INTERVAL_MS = 500;
const POLL_TIMEOUT_MS = 60_000;
const MAX_TENANT_ROW_COUNT = 100;
const MAX_FAILOVER_ROW_COUNT = 20;
const PRESENCE_BUCKET_COUNT = 128;
const STATE_ORDER = ["incomplete", "complete", "closed"];
const HEALTHY_SERVER_STATE = "up";

/** @type {{servers: Server[], tenants: Tenant[]}} */
let cluster = { servers: [], tenants: [] };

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
function createFillCell(tenant) {
  if (tenant.state !== "incomplete") return createCell(tenant.state, "muted");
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
  for (let index = 0; index < PRESENCE_BUCKET_COUNT; index++) {
    const bucket = map.appendChild(document.createElement("i"));
    const percent = tenant.state === "complete" ? 100 : (tenant.presence_map[index] ?? 0);
    bucket.style.setProperty("--percent", `${percent}%`);
  }
  return map;
}

function renderSummary() {
  const { servers, tenants } = cluster;
  const incomplete = tenants.filter((tenant) => tenant.state === "incomplete");
  const healthyCount = servers.filter((server) => server.state === HEALTHY_SERVER_STATE).length;
  const figures = {
    "Servers up": `${healthyCount} of ${servers.length}`,
    Tenants: tenants.length.toLocaleString(),
    "Serving with holes": incomplete.length.toLocaleString(),
    "Left to fill": formatBytes(computeSum(incomplete, (tenant) => tenant.missing_page_count * tenant.page_size)),
    "Fill rate": `${formatBytes(computeSum(incomplete, (tenant) => tenant.fill_pages_per_second * tenant.page_size))}/s`,
  };
  const cards = Object.entries(figures).map(([name, value]) =>
    createElement("div", "card", createElement("dt", "", name), createElement("dd", "", value)),
  );
  getElement("summary").replaceChildren(...cards);
}

/** @param {Server} server */
function createServerRow(server) {
  const isHealthy = server.state === HEALTHY_SERVER_STATE;
  const load = `${server.owned_tenant_count} owned · ${server.standby_tenant_count} standby · ${formatBytes(server.owned_bytes)}`;
  const name = createElement("span", `indicator ${isHealthy ? "healthy" : "error"}`, server.id);
  name.title = server.address;
  return createElement("div", "server", name, createElement("small", "", isHealthy ? load : server.state));
}

function renderRacks() {
  const servers = cluster.servers.toSorted((a, b) => compareNames(a.rack, b.rack) || compareNames(a.id, b.id));
  const cards = [...Map.groupBy(servers, (server) => server.rack)].map(([rack, members]) =>
    createElement("div", "card", createElement("h3", "", rack), ...members.map(createServerRow)),
  );
  getElement("racks").replaceChildren(...cards);
}

function renderTenants() {
  const filter = getElement("filter").value.trim().toLowerCase();
  const matches = cluster.tenants
    .filter((tenant) => [tenant.name, tenant.owner].some((text) => text?.toLowerCase().includes(filter)))
    .sort((a, b) => STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state) || compareNames(a.name, b.name));
  const rows = matches
    .slice(0, MAX_TENANT_ROW_COUNT)
    .map((tenant) =>
      createElement(
        "tr",
        tenant.state,
        createCell(tenant.name),
        createCell(tenant.owner),
        createCell(tenant.standby, "muted"),
        createCell(tenant.page_size ? formatBytes(tenant.page_count * tenant.page_size) : null, "number"),
        createCell(tenant.page_size ? tenant.txid.toLocaleString() : null, "number"),
        createCell(createPresenceMap(tenant)),
        createFillCell(tenant),
      ),
    );
  getElement("tenants").replaceChildren(...rows);
  const total = cluster.tenants.length;
  const note = rows.length < total ? `Showing ${rows.length} of ${total.toLocaleString()} tenants.` : "";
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
  getElement("failovers-note").textContent = rows.length === 0 ? "None." : "";
}

/** @param {string} collection */
async function fetchList(collection) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`admin/v1/${collection}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(POLL_TIMEOUT_MS),
  });
  getElement("sign-in").hidden = response.status !== 401 && response.status !== 403;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function pollCluster() {
  const connection = getElement("connection");
  try {
    const [servers, tenants] = await Promise.all([fetchList("nodes"), fetchList("tenants")]);
    cluster = { servers, tenants };
    for (const render of [renderSummary, renderRacks, renderTenants, renderFailovers]) render();
    getElement("dashboard").hidden = false;
    connection.className = "indicator healthy";
    connection.textContent = `Live from ${location.host}`;
  } catch (error) {
    connection.className = "indicator error";
    connection.textContent = `Not live: ${error instanceof Error ? error.message : error}`;
  }
}

getElement("filter").addEventListener("input", renderTenants);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("token").value = "";
});

// The interval grows with the response time, so an open page costs a large cluster little.
for (;;) {
  const startTime = performance.now();
  if (!document.hidden) await pollCluster();
  const intervalMs = Math.max(MIN_POLL_INTERVAL_MS, 4 * (performance.now() - startTime));
  await new Promise((resolve) => setTimeout(resolve, intervalMs));
}
