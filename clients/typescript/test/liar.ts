// A node that answers with whatever a test likes.

import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

export interface Call {
  url: URL;
  body: string;
}

export interface Answer {
  status: number;
  json: any;
}

/** Serves until the test ends, and returns its URL. An answer of null drops the connection. */
export async function serve(test: TestContext, answer: (call: Call) => Promise<Answer | null>) {
  const server = createServer(async (request, response) => {
    const url = new URL(request.url!, "http://localhost");
    const reply = await text(request)
      .then((body) => answer({ url, body }))
      .catch(() => null);
    if (reply) response.writeHead(reply.status).end(JSON.stringify(reply.json));
    else response.destroy();
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  test.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** What the node at `upstream` says. */
export async function forward(upstream: string, { url, body }: Call): Promise<Answer> {
  const post = { method: "POST", body, headers: { "content-type": "application/json" } };
  const response = await fetch(upstream + url.pathname + url.search, body ? post : {});
  return { status: response.status, json: await response.json() };
}
