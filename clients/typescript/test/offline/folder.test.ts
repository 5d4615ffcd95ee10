import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync, utimesSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { Bridge, Keys, newMnemonic } from "../../src/index.ts";
import { folderStorage } from "../../src/node.ts";
import { vectors } from "../vectors.ts";

const [published, words] = [
  { ...vectors.parameters, quay_urls: [], keelchain_url: "" },
  newMnemonic(),
];

/** Another program, with `storage` in a new folder, and a `wallet` whose payments are all confirmed. */
function program(context: TestContext, body: string) {
  const folder = mkdtempSync(`${tmpdir()}/storage`);
  const source = `
    import { Bridge, Keys } from "${import.meta.resolve("../../src/index.js")}";
    import { folderStorage } from "${import.meta.resolve("../../src/node.js")}";
    const storage = await folderStorage("${folder}");
    const bridge = new Bridge(${JSON.stringify(published)}, { storage });
    bridge.quay.submit = async () => ({ id: "", height: 1, number: 1 });
    const wallet = bridge.wallet(Keys.fromMnemonic("${words}"));
    ${body}`;
  const child = spawn(process.execPath, ["--input-type=module", "--eval", source]);
  context.after(() => (child.kill("SIGKILL"), rmSync(folder, { recursive: true })));
  return { folder, child };
}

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

test("a paused program keeps its folder however long ago it took it, and a dead one doesn't", async (context) => {
  const { folder, child } = program(
    context,
    `console.log(); process.kill(process.pid, "SIGSTOP");`,
  );
  await once(child.stdout, "data");
  for (const name of readdirSync(folder)) utimesSync(`${folder}/${name}`, 1, 1);
  await assert.rejects(folderStorage(folder, 0), /another program is using/);
  child.kill("SIGKILL");
  await once(child, "exit");
  await (await folderStorage(folder, 0)).close();
});

test("a confirmed payment stays stored until the code that awaited it has run", async (context) => {
  for (const [ending, left] of [
    [`process.kill(process.pid, "SIGKILL")`, 1],
    [`process.exit(1)`, 1],
    [`process.exit(0)`, 0],
    [`await storage.close()`, 0],
    [``, 0],
  ] as const) {
    const { folder, child } = program(context, `await wallet.send(wallet.account, 5); ${ending}`);
    assert.equal((await once(child, "exit"))[0] === 0, left === 0);
    const storage = await folderStorage(folder);
    const wallet = new Bridge(published, { storage }).wallet(Keys.fromMnemonic(words));
    assert.equal(wallet.unanswered.length, left, ending);
    await storage.close();
  }
});

test("a tilde in a folder's name is the home folder", async (context) => {
  const [home, before] = [mkdtempSync(`${tmpdir()}/home`), process.env.HOME];
  context.after(() => ((process.env.HOME = before), rmSync(home, { recursive: true })));
  process.env.HOME = home;
  await (await folderStorage("~/storage")).close();
  assert.deepEqual(readdirSync(home), ["storage"]);
});
