import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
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

before(async () => {
  const args = ["dev", "--servers", "4", "--dir", "dev", "--json", "--", "--fill-mb-per-s", "4"];
  cluster = await startPagefill(args, "stdout", "servers");
  Object.assign(process.env, {
    AWS_ACCESS_KEY_ID: "test",
    AWS_SECRET_ACCESS_KEY: "test",
    PAGEFILL_STORE: cluster.store.location,
    PAGEFILL_STORE_ENDPOINT: cluster.store.url,
    PAGEFILL_URL: cluster.servers[0].url,
  });
});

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
  await page.getByText("Not live").waitFor();
});

test("asks for a token and renders markup as text", async () => {
  await runPagefill("keygen", "cluster.key");
  const args = "serve --store s3://other --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --data-dir data".split(" ");
  args.push("--node-id", "only", "--rack", "rack-1", "--key-file", "cluster.key", "--log-format", "json");
  const page = await openPage((await startPagefill(args, "stderr", "url")).url);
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
  await signIn("acme");
  await page.getByText("not an admin token").waitFor();
  await signIn("--admin", "--read-only");
  assert.equal(await page.locator("#racks h3").textContent(), MARKUP);
  assert.equal(await page.locator("img").count(), 0);
  assert.ok(await page.locator("#sign-in").isHidden());
});
