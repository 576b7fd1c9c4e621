import knex, { type Knex } from "knex";
import { PagefillClient } from "pagefill-knex";
import { authToken, url } from "./harness.js";

export function openTenant(config: Knex.Config = {}): Knex {
  return knex({
    client: PagefillClient,
    connection: { url, authToken },
    useNullAsDefault: true,
    ...config,
  });
}

/** Drops the tables of earlier tests. */
export async function openEmptyTenant(config: Knex.Config = {}): Promise<Knex> {
  const database = openTenant();
  await database.raw("pragma foreign_keys = off");
  const tables = database("sqlite_schema")
    .where({ type: "table" })
    .whereNot({ name: "sqlite_sequence" });
  for (const name of await tables.pluck("name")) {
    await database.schema.dropTable(name);
  }
  await database.destroy();
  return openTenant(config);
}

export type Fault =
  "lost request" | "lost response" | "proxy error" | "JSON proxy error" | "refusal" | "no listener";

/** Fails the next request whose body contains `text`. */
export function injectFault(text: string, fault: Fault): void {
  const sendRequest = globalThis.fetch;
  globalThis.fetch = async (input, init) => {
    if (!String(init?.body).includes(text)) return sendRequest(input, init);
    globalThis.fetch = sendRequest;
    if (fault === "lost response" || fault.endsWith("proxy error")) {
      await (await sendRequest(input, init)).text();
    }
    if (fault === "proxy error") return new Response("<html>Bad Gateway</html>", { status: 502 });
    if (fault === "JSON proxy error") {
      return Response.json({ code: "TIMEOUT", message: "no response" }, { status: 504 });
    }
    if (fault === "refusal") {
      return Response.json({ code: "OVERLOADED", message: "try again" }, { status: 429 });
    }
    const code = fault === "no listener" ? "ECONNREFUSED" : "ECONNRESET";
    throw new TypeError("fetch failed", { cause: Object.assign(new Error(code), { code }) });
  };
}
