import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { folderStorage } from "../../src/node.ts";

test("a folder serves one program at a time, and the next finds what the first stored", async (context) => {
  const folder = mkdtempSync(`${tmpdir()}/storage`);
  context.after(() => rmSync(folder, { recursive: true }));
  const first = await folderStorage(folder);
  await assert.rejects(folderStorage(folder, 0), /another program is using/);
  const waiting = folderStorage(folder);
  first.setItem("ferrybridge/a", "1");
  await first.close();
  const second = await waiting;
  assert.deepEqual([second.getItem("ferrybridge/a"), second.getItem("ferrybridge/b")], ["1", null]);
  await second.close();
});
