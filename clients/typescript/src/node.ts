// What only Node has: `import { folderStorage } from "@ferrybridge/client/node"`.

import fs from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { tryLock } from "fs-native-extensions";
import { FerryError } from "./errors.ts";
import { flush, type Storage } from "./storage.ts";

const WAIT_MS = 20_000;
const RETRY_MS = 250;

function sync(path: string): void {
  const file = fs.openSync(path, "r");
  try {
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}

/** The kernel holds the lock until this file is closed, however long its program is paused. */
async function lock(folder: string, waitMs: number): Promise<number> {
  const file = fs.openSync(join(folder, "holder"), "a");
  try {
    for (let waitedMs = 0; !tryLock(file); waitedMs += RETRY_MS) {
      if (waitedMs >= waitMs) throw new FerryError(`another program is using ${folder}`);
      await sleep(RETRY_MS);
    }
    return file;
  } catch (error) {
    fs.closeSync(file);
    throw error;
  }
}

/**
 * Storage in a folder, which this program holds until it ends or calls `close`. Two programs that
 * paid from one storage at once could spend one coin twice, or lose each other's records. So this
 * waits up to `waitMs` for another to end, and then throws. A leading `~` is the home folder.
 */
export async function folderStorage(
  folder: string,
  waitMs = WAIT_MS,
): Promise<Storage & { close(): Promise<void> }> {
  // Earlier releases made a folder named `~`, whose records must still be found.
  if (!fs.existsSync(folder)) folder = folder.replace(/^~(?=\/|$)/, homedir);
  fs.mkdirSync(folder, { recursive: true, mode: 0o700 });
  const holder = await lock(folder, waitMs);
  let isHeld = true;
  // A program that fails may not have noted the outcomes that it was just given.
  const atExit = (code: number) => code === 0 && flush(storage);
  process.on("exit", atExit);
  const close = async () => {
    if (!isHeld) return;
    flush(storage);
    isHeld = false;
    process.off("exit", atExit);
    fs.closeSync(holder);
  };
  const pathOf = (key: string) => join(folder, encodeURIComponent(key));
  const storage: Storage & { close(): Promise<void> } = {
    close,
    getItem: (key) => (fs.existsSync(pathOf(key)) ? fs.readFileSync(pathOf(key), "utf8") : null),
    setItem(key, value) {
      if (!isHeld) throw new FerryError(`the storage in ${folder} is closed`);
      const draft = join(folder, "draft");
      fs.writeFileSync(draft, value);
      sync(draft);
      fs.renameSync(draft, pathOf(key));
      sync(folder);
    },
  };
  return storage;
}
