// A captured Quay can show one user a roster that nobody ever posts.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { AnnouncementReader } from "../../src/keelchain/announcements.ts";
import { announcementOf } from "../../src/keelchain/scripts.ts";
import type { Quay } from "../../src/quay/client.ts";
import { rosterId } from "../../src/quay/rows.ts";
import { Rosters } from "../../src/rosters.ts";
import type { Change } from "../../src/roster-chain.ts";
import { memoryStorage } from "../../src/storage.ts";
import { vectors } from "../vectors.ts";

const { parameters } = vectors;

/** The roster that is paid after Quay shows `change`, with its announcement this deep, if it is posted. */
async function paidAfter(change: Change, depth?: number, veto_operators = 0): Promise<number> {
  const params = { ...parameters.settings.params, veto_operators };
  const rosters = new Rosters({ ...parameters, settings: { params } }, memoryStorage());
  const quay = { get: async (row: unknown) => (row === rosterId ? 1 : change) } as unknown as Quay;
  const { announcement } = await rosters.newest(quay);
  assert.notDeepEqual(announcement, announcementOf(parameters.roster, params));
  const announcementReader = {
    read: async () => (depth ? [{ announcement, depth }] : []),
  } as unknown as AnnouncementReader;
  return (await rosters.toPay(quay, announcementReader)).roster;
}

test("an address is under a later roster only once its signpost is buried", async () => {
  const madeUp = { seal_key: vectors.keys.refundKey };
  assert.equal(await paidAfter(madeUp), 0);
  assert.equal(await paidAfter(madeUp, 5), 0);
  assert.equal(await paidAfter(madeUp, 6), 1);
});

test("meanwhile there is none, if the older roster's could not be swept", async () => {
  assert.equal(await paidAfter({ ejected: [0] }), 0);
  await assert.rejects(paidAfter({ ejected: [0] }, undefined, 2), /in a few blocks/);
});

test("nor if an operator has joined since, which might be the only honest one", async () => {
  const { founders, params, steps } = vectors.lineages.find((it: any) =>
    it.steps.some((step: any) => step.change.admitted),
  );
  const changes = steps.map((step: any) => step.change);
  const newest = changes.findIndex((change: any) => change.admitted) + 1;
  const get = async (row: unknown) => (row === rosterId ? newest : changes.shift());
  const published = { ...parameters, roster: founders, settings: { params } };
  const announcementReader = { read: async () => [] } as unknown as AnnouncementReader;
  const paid = new Rosters(published, memoryStorage()).toPay(
    { get } as unknown as Quay,
    announcementReader,
  );
  await assert.rejects(paid, /in a few blocks/);
});

test("a captured Quay can't show an operators' key of its own, or one dealt before a leaver left", async () => {
  const { founders, params, steps } = vectors.lineages.find((it: any) =>
    it.steps.some((step: any) => step.deposit_keys),
  );
  const dealt = steps.findLastIndex((step: any) => step.deposit_keys);
  const newestAfter = (last: Change) => {
    const changes = [...steps.slice(0, dealt).map((step: any) => step.change), last];
    const get = async (row: unknown) => (row === rosterId ? dealt + 1 : changes.shift());
    const published = { ...parameters, roster: founders, settings: { params } };
    return new Rosters(published, memoryStorage()).newest({ get } as unknown as Quay);
  };
  const { change, roster, deposit_keys } = steps[dealt];
  const { announcement } = await newestAfter(change);
  assert.deepEqual(announcement, announcementOf(roster, params, deposit_keys));
  assert.notDeepEqual(announcement, announcementOf(roster, params));

  const keys = { ...deposit_keys, operators: vectors.keys.refundKey };
  const forged = { deposit_keys: { ...change.deposit_keys, keys } };
  const replayed = steps.find((step: any) => step.deposit_keys).change;
  for (const lie of [forged, replayed]) await assert.rejects(newestAfter(lie), /don't deposit/);
});
