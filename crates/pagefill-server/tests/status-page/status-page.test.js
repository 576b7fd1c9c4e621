import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const BINARY = process.env.PAGEFILL_BINARY ?? "pagefill";
const TIMEOUT_MS = 120_000;
const TENANTS = ["acme", "globex", "hooli", "initech", "soylent", "stark", "umbrella", "wayne"];
const MARKUP = "<img src=x onerror=alert(1)>";

const directory = await mkdtemp(join(tmpdir(), "pagefill-status-page-"));
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  args: ["--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
/** @type {import("node:child_process").ChildProcess[]} */
const children = [];
/** @type {{store: {url: string, location: string}, servers: {node_id: string, url: string, pid: number}[]}} */
let cluster;

/** @param {string[]} args */
async function runPagefill(...args) {
  return (await promisify(execFile)(BINARY, args, { cwd: directory })).stdout;
}

/**
 * Starts a long-running command and returns its first line of JSON that has `key`.
 * @param {string[]} args
 * @param {"stdout" | "stderr"} streamName
 * @param {string} key
 */
async function startPagefill(args, streamName, key) {
  const child = spawn(BINARY, args, { cwd: directory });
  children.push(child);
  for await (const line of createInterface(child[streamName])) {
    if (line.includes(`"${key}":`)) return JSON.parse(line);
  }
  throw new Error(`pagefill ${args[0]} exited`);
}

/** @type {(url: string, tenant: string, sql: string) => Promise<void>} */
async function executeSql(url, tenant, sql) {
  const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] });
  const text = await (await fetch(`${url}/t/${tenant}/v2/pipeline`, { method: "POST", body })).text();
  assert.equal(JSON.parse(text).results?.[0].type, "ok", text);
}

/** @param {string} url */
async function openPage(url) {
  const page = await browser.newPage({ viewport: { width: 1240, height: 760 }, colorScheme: "dark" });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", assert.ifError);
  await page.goto(url);
  return page;
}

/**
 * Starts a cluster of one server on a bucket of its own.
 * @param {string} name
 * @param {string[]} flags
 */
async function startServer(name, ...flags) {
  const args = `serve --store s3://${name} --data-dir ${name} --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0`.split(
    " ",
  );
  args.push("--node-id", "only", "--rack", "rack-1", "--log-format", "json", ...flags);
  const { url } = await startPagefill(args, "stderr", "url");
  return { url, child: children[children.length - 1] };
}

/**
 * Advances the paused clock of `page` in steps of `stepMs` until `condition` holds.
 * @type {(page: import("playwright-core").Page, stepMs: number, condition: () => Promise<boolean>) => Promise<void>}
 */
async function advanceUntil(page, stepMs, condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `timeout while waiting for ${condition}`);
    await page.clock.runFor(stepMs);
    await setTimeout(50);
  }
}

before(async () => {
  const args = ["dev", "--servers", "4", "--dir", "dev", "--json", "--", "--fill-mb-per-s", "4"];
  // A stall on a busy machine must not move a tenant away from the server that the test kills.
  args.push("--takeover-timeout", "3s");
  cluster = await startPagefill(args, "stdout", "servers");
  Object.assign(process.env, {
    AWS_ACCESS_KEY_ID: "test",
    AWS_SECRET_ACCESS_KEY: "test",
    PAGEFILL_STORE: cluster.store.location,
    PAGEFILL_STORE_ENDPOINT: cluster.store.url,
    PAGEFILL_URL: cluster.servers[0].url,
  });
});

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser.close();
  for (const child of children.reverse()) {
    if (child.kill()) await once(child, "exit");
  }
  await rm(directory, { recursive: true });
});

test("shows a failover and the fill that follows it", async () => {
  await Promise.all(
    TENANTS.map(async (tenant, index) => {
      await runPagefill("create", tenant);
      await executeSql(cluster.servers[0].url, tenant, "CREATE TABLE items (id INTEGER PRIMARY KEY, data BLOB)");
      const rows = "WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 4000)";
      const insert = `${rows} INSERT INTO items (data) SELECT randomblob(1000) FROM ids`;
      for (let batch = 0; batch < 4 + (index % 4); batch++) await executeSql(cluster.servers[0].url, tenant, insert);
      const response = await fetch(`${cluster.servers[0].url}/admin/v1/tenants/${tenant}/snapshot`, { method: "POST" });
      assert.equal(response.status, 200);
    }),
  );
  /** @type {{name: string, owner: string}[]} */
  const tenants = JSON.parse(await runPagefill("tenants", "--json"));
  /** @param {{node_id: string}} server */
  const listOwned = (server) => tenants.filter((tenant) => tenant.owner === server.node_id);
  const [victim, survivor] = cluster.servers.toSorted((a, b) => listOwned(b).length - listOwned(a).length);
  const page = await openPage(survivor.url);
  await page.getByText("4 of 4").waitFor();
  assert.deepEqual(await page.locator("#racks h3").allTextContents(), ["rack-1", "rack-2", "rack-3"]);
  assert.equal(await page.locator("#tenants tr").count(), TENANTS.length);
  await runPagefill("durability", "acme", "replicated");
  await page.locator("#tenants tr", { hasText: /^acme(server-\d){3}replicated\d/ }).waitFor();

  process.kill(victim.pid, "SIGKILL");
  const lostNames = listOwned(victim).map((tenant) => tenant.name);
  await Promise.all(
    lostNames.map((name) => executeSql(survivor.url, name, "UPDATE items SET data = 1 WHERE id = 9000")),
  );
  const failoverRow = page.locator("#failovers tr", { hasText: lostNames[0] });
  assert.match(await failoverRow.innerText(), new RegExp(`${victim.node_id}\\s+server-\\d\\s+\\d+ ms`));
  await page
    .locator("#tenants tr.incomplete", { hasText: /[3-9]\d% · .* left/ })
    .first()
    .waitFor();
  const colors = await page
    .locator("#tenants tr.incomplete .presence-map i")
    .evaluateAll((buckets) => buckets.map((bucket) => getComputedStyle(bucket).backgroundColor));
  assert.ok(new Set(colors).size > 1, "the map must tell present pages from missing ones");
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });

  await page.locator("#tenants tr.complete", { hasText: lostNames[0] }).waitFor();
  await page.getByLabel("Filter").fill(" ACME");
  assert.equal(await page.locator("#tenants tr").count(), 1);
  process.kill(survivor.pid, "SIGKILL");
  await page.getByRole("alert").getByText("cannot be reached").waitFor();
});

test("stops claiming to be live while its server hangs, and recovers after a slow poll", async () => {
  const { url, child } = await startServer("hang", "--no-auth");
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.clock.install();
  await page.goto(url);
  await page.getByText("Live from").waitFor();
  // From here on, time passes only on request, so the page's timeouts cannot end the hang.
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 60_000);
  await advanceUntil(page, 100, () => page.getByText("Live from").isVisible());
  child.kill("SIGSTOP");
  try {
    // The first step lets an answer that was already on its way arrive.
    await page.clock.runFor(1000);
    await setTimeout(200);
    await page.clock.runFor(14_000);
    assert.match(await page.getByRole("alert").innerText(), /Not live.*\d+ s old/s);
    assert.doesNotMatch(await page.locator("body").innerText(), /Live from/);
    assert.match(await page.title(), /^Not live/);
    assert.notEqual(await page.locator("#dashboard").evaluate((element) => getComputedStyle(element).filter), "none");
  } finally {
    child.kill("SIGCONT");
  }
  await page.getByText("Live from").waitFor();
  let pollCount = 0;
  page.on("request", (request) => {
    pollCount += Number(request.url().endsWith("/nodes"));
  });
  await page.clock.runFor(3000);
  await advanceUntil(page, 0, async () => pollCount > 0);
});

test("shows closed tenants, exact matches, draining servers and all failovers", async () => {
  const { url } = await startServer("details", "--no-auth");
  const names = [...Array.from({ length: 5 }, (_, index) => `a${index}-shop`), "shop"];
  await Promise.all(names.map((name) => fetch(`${url}/admin/v1/tenants/${name}`, { method: "PUT" })));
  const page = await openPage(url);
  await page.getByLabel("Filter").fill("shop");
  await page.locator("#tenants tr.closed:first-child", { hasText: /^shop.*4\.1 kB/ }).waitFor();

  await page.route("**/admin/v1/nodes", async (route) => {
    const [node] = await (await route.fetch()).json();
    const states = ["up", "draining", "unreachable"];
    await route.fulfill({ json: states.map((state) => ({ ...node, id: state, state, failover_count: 700 })) });
  });
  await page.locator("#summary .card", { hasText: /1 of 3.*1 draining · 1 unreachable/ }).waitFor();
  await page.locator("#summary .card", { hasText: /Failovers.*2,100/ }).waitFor();
  const colors = await page
    .locator("#racks .indicator")
    .evaluateAll((names) => names.map((name) => getComputedStyle(name, "::before").color));
  assert.equal(new Set(colors).size, 3);

  await page.locator("#summary .card", { hasText: /Tenants.*6 with no owner reported/ }).waitFor();

  await page.route("**/admin/v1/tenants", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }));
  await page.getByRole("alert").getByText("answered with HTTP status 502").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("asks for a token and renders markup as text", async () => {
  await runPagefill("keygen", "cluster.key");
  const page = await openPage((await startServer("other", "--key-file", "cluster.key")).url);
  /** @param {string[]} tokenArgs */
  const signIn = async (...tokenArgs) => {
    await page.getByLabel("Paste a token").fill(await runPagefill("token", "--key-file", "cluster.key", ...tokenArgs));
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  // The server refuses markup in names, so it is put into the response on its way to the page.
  await page.route("**/admin/v1/nodes", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace("rack-1", MARKUP) });
  });
  await page.getByLabel("Paste a token").fill("eyJ…");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.locator("#sign-in").getByText("“…” cannot be part of a token").waitFor();
  await page.reload();
  await signIn("acme");
  await page.locator("#sign-in").getByText("not an admin token").waitFor();
  await signIn("--admin", "--read-only");
  assert.equal(await page.locator("#racks h3").textContent(), MARKUP);
  assert.equal(await page.locator("img").count(), 0);
  assert.ok(await page.locator("#sign-in").isHidden());
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
