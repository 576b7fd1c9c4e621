// The client's side of the protocol in test_failovers.py.

import { once } from "node:events";

export const url: string = process.env.DATABASE_URL!;
export const authToken: string = process.env.AUTH_TOKEN!;
export const readOnlyToken: string = process.env.READ_ONLY_TOKEN!;

/** Resolves once the tenant's owner has been killed and its disk deleted. */
export async function requestFailover(): Promise<void> {
  console.log("failover");
  await once(process.stdin, "data");
}
