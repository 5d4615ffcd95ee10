// What only Node has: `import { folderStorage } from "@ferrybridge/client/node"`.

import fs from "node:fs";
import { join } from "node:path";
import lockfile from "proper-lockfile";
import { FerryError } from "./errors.ts";
import type { Storage } from "./storage.ts";

/** A program that was killed leaves its lock, which counts for this long. */
const STALE_MS = 10_000;
const RETRY_MS = 250;

function sync(path: string): void {
  const file = fs.openSync(path, "r");
  try {
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}

/**
 * Storage in a folder, which this program holds until it ends or calls `close`. Two programs that
 * paid from one storage at once could spend one coin twice, or lose each other's records. So this
 * waits up to `waitMs` for another to end, and then throws.
 */
export async function folderStorage(
  folder: string,
  waitMs = 2 * STALE_MS,
): Promise<Storage & { close(): Promise<void> }> {
  fs.mkdirSync(folder, { recursive: true, mode: 0o700 });
  const lockfilePath = join(folder, "lock");
  const retries = { retries: Math.floor(waitMs / RETRY_MS), factor: 1, minTimeout: RETRY_MS };
  const close = await lockfile
    .lock(folder, { lockfilePath, stale: STALE_MS, retries })
    .catch((cause) => {
      if (cause.code !== "ELOCKED") throw cause;
      throw new FerryError(`another program is using ${folder}`, { cause });
    });
  const pathOf = (key: string) => join(folder, encodeURIComponent(key));
  return {
    close,
    getItem: (key) => (fs.existsSync(pathOf(key)) ? fs.readFileSync(pathOf(key), "utf8") : null),
    setItem(key, value) {
      const draft = join(folder, "draft");
      fs.writeFileSync(draft, value);
      sync(draft);
      fs.renameSync(draft, pathOf(key));
      sync(folder);
    },
  };
}
