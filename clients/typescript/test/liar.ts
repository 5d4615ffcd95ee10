// A node that answers with whatever a test likes.

import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { blob, join, raw32 } from "../src/quay/codec.ts";
import { headerDigest } from "../src/quay/committees.ts";
import type { Header, Hex } from "../src/types.ts";

export interface Call {
  url: URL;
  body: string;
}

export interface Answer {
  status: number;
  json: any;
  headers?: Record<string, string>;
}

/** Serves until the test ends, and returns its URL. An answer of null drops the connection. */
export async function serve(test: TestContext, answer: (call: Call) => Promise<Answer | null>) {
  const server = createServer(async (request, response) => {
    const url = new URL(request.url!, "http://localhost");
    const reply = await text(request)
      .then((body) => answer({ url, body }))
      .catch(() => null);
    if (reply) response.writeHead(reply.status, reply.headers).end(JSON.stringify(reply.json));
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

/** Any header, certified with the keys of the vectors' four founders. */
export function byTheFounders(network: Hex, header: Header) {
  const [before, after] = [utf8ToBytes("ferrybridge/quay/vote"), utf8ToBytes("_FINALIZE")];
  const namespace = blob(join(before, raw32(network), after));
  const message = join(namespace, Uint8Array.of(0, 1, 0), raw32(headerDigest(header)));
  const vote = (seat: number) => hex.encode(ed25519.sign(message, new Uint8Array(32).fill(seat)));
  const signatures = [0, 1, 2, 3].map((seat) => [seat, vote(seat)]);
  return { header, certificate: { epoch: 0, view: 1, parent_view: 0, signatures } };
}

const FALSE_VALUES = [undefined, null, "words", "7", -1, 0.5, 7, 2 ** 53, true, [], {}];

/** Copies of `json`, each with one field wrong. Of a list, the first entry stands for them all. */
export function* doctored(json: any, path = ""): Generator<[string, any]> {
  if (typeof json !== "object" || json === null) return;
  for (const name of Object.keys(json).slice(0, Array.isArray(json) ? 1 : undefined)) {
    const put = (value: unknown) => Object.assign(structuredClone(json), { [name]: value });
    for (const value of FALSE_VALUES)
      yield [`${path}/${name} = ${JSON.stringify(value)}`, put(value)];
    for (const [lie, value] of doctored(json[name], `${path}/${name}`)) yield [lie, put(value)];
  }
}
