import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  Bridge,
  ForkError,
  Keys,
  newMnemonic,
  ProofError,
  requestId,
  type Storage,
} from "../../src/index.ts";
import { Node } from "../../src/quay/nodes.ts";
import { join, raw32 } from "../../src/quay/codec.ts";
import { pathOf } from "../../src/quay/trie.ts";
import { byTheFounders, serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

const { heads } = vectors;

/** A client, and a way to show it a head through its one node. */
async function client(context: TestContext, handovers = heads.handovers, storage?: Storage) {
  let shown: unknown;
  const url = await serve(context, async ({ url }) => {
    // One handover a page, so that it must ask more than once.
    const page = handovers.slice(Number(url.searchParams.get("from"))).slice(0, 1);
    const json = url.pathname === "/v1/handovers" ? page : { head: shown, values: [] };
    return { status: 200, json };
  });
  const published = { ...vectors.parameters, quay_urls: [url], keelchain_url: "" };
  const bridge = new Bridge(published, { storage });
  const show = async (head: unknown) => ((shown = head), (await bridge.quay.head()).height);
  return { show, storage: bridge.storage };
}

test("it follows handovers, and from then on believes no retired committee", async (context) => {
  const { show, storage } = await client(context);
  assert.equal(await show(heads.late), 30);
  await assert.rejects(show(heads.late_by_the_founders), /didn't sit/);
  const restarted = await client(context, [], storage);
  await assert.rejects(restarted.show(heads.late_by_the_founders), /didn't sit/);
  assert.equal(await restarted.show(heads.late), 30);
});

test("nor their proof that a payment was refused in their own time", async (context) => {
  const refuser = await serve(context, async ({ body }) => {
    const [path, refusal] = [pathOf(raw32(requestId(JSON.parse(body)))), Uint8Array.of(1, 0)];
    const root = sha256(join(path, sha256(refusal)));
    root[0]! |= 0x80;
    const header = { ...heads.early.header, outcomes_root: hex.encode(root) };
    const head = byTheFounders(vectors.parameters.network.id, header);
    const proof = { ancestors: [], head, outcomes: [{ proof: { siblings: [], other: null } }] };
    return { status: 200, json: { encoded_outcome: hex.encode(refusal), reason: "no", proof } };
  });
  const { show, storage } = await client(context);
  await show(heads.late);
  const published = { ...vectors.parameters, quay_urls: [refuser], keelchain_url: "" };
  const wallet = new Bridge(published, { storage }).wallet(Keys.fromMnemonic(newMnemonic()));
  await assert.rejects(wallet.send(wallet.account, 1), /has retired/);
  assert.equal(wallet.pending.length, 1, "it may yet land");
});

test("nor can they stop it with rival blocks from their own time", async (context) => {
  const { show } = await client(context);
  await show(heads.late);
  for (const head of [heads.early, heads.rival]) await assert.rejects(show(head), ProofError);
  assert.equal(await show(heads.late), 30);
});

test("seeing a handover's own block ends its epoch", async (context) => {
  const { show } = await client(context, []);
  assert.equal(await show(heads.handovers[0]), 10);
  await assert.rejects(show(heads.late_by_the_founders), /didn't sit/);
});

test("a new committee needs every handover, each by a quorum", async (context) => {
  const [first, second] = heads.handovers;
  for (const handovers of [[], [first], [second], [heads.handover_by_too_few, second]]) {
    await assert.rejects((await client(context, handovers)).show(heads.late), ProofError);
  }
});

test("two rival blocks stop it for good", async (context) => {
  const { show } = await client(context);
  await show(heads.early);
  await assert.rejects(show(heads.rival), ForkError);
  await assert.rejects(show(heads.late), ForkError);
});

test("a handover by retired keys is not kept while any node shows its rival", async (context) => {
  const showing = (handovers: unknown[], head: unknown) =>
    serve(context, async ({ url }) => {
      const page = handovers.slice(Number(url.searchParams.get("from")));
      return { status: 200, json: url.pathname === "/v1/handovers" ? page : { head, values: [] } };
    });
  const liar = await showing([heads.rival_handover], heads.rival_handover);
  const quay_urls = [liar, await showing(heads.handovers, heads.late)];
  const { quay, storage } = new Bridge({ ...vectors.parameters, quay_urls, keelchain_url: "" });
  await assert.rejects(quay.readFrom(new Node(liar, AbortSignal.timeout(60_000)), []), ForkError);
  assert.equal(await (await client(context, heads.handovers, storage)).show(heads.late), 30);
});

test("a true block in capitals is no rival", async (context) => {
  const { show } = await client(context);
  await show(heads.early);
  const header = { ...heads.child.header, parent: heads.child.header.parent.toUpperCase() };
  assert.equal(await show({ ...heads.child, header }), 4);
});

test("a node can't fill the storage by padding a true handover", async (context) => {
  const pad = "x".repeat(100_000);
  const padded = heads.handovers.map(({ header, certificate }: any) => ({
    pad,
    header: { ...header, pad, successor: { ...header.successor, pad } },
    certificate: {
      ...certificate,
      pad,
      signatures: certificate.signatures.map((vote: unknown[]) => [...vote, pad]),
    },
  }));
  const { show, storage } = await client(context, padded);
  assert.equal(await show(heads.late), 30);
  const kept = storage.getItem(`ferrybridge/${vectors.parameters.network.id}/handovers`)!;
  assert.ok(kept.length < pad.length, `it keeps ${kept.length} characters`);
});

test("it calls a replaced sequencer's successor, and still does after a restart", async (context) => {
  // So that the node which tells of the handovers is one that they replace.
  context.mock.method(Math, "random", () => 0);
  const founder = () =>
    serve(context, async ({ url }) => {
      const page = heads.handovers.slice(Number(url.searchParams.get("from")));
      const read = { head: heads.late, values: [] };
      return { status: 200, json: url.pathname === "/v1/handovers" ? page : read };
    });
  const quay_urls = await Promise.all(vectors.parameters.network.sequencers.map(founder));
  const published = { ...vectors.parameters, quay_urls, keelchain_url: "" };
  const { quay, storage } = new Bridge(published);
  await quay.head();
  const successors = heads.handovers.map(({ header }: any) => header.successor);
  for (const { nodes } of [quay, new Bridge(published, { storage }).quay]) {
    for (const { seat, url } of successors) {
      assert.ok(nodes.urls.includes(url) && !nodes.urls.includes(quay_urls[seat]));
    }
  }
  const fixed = new Bridge(published, { storage, followsSeats: false }).quay.nodes.urls;
  assert.deepEqual(fixed.toSorted(), quay_urls.toSorted());
});
