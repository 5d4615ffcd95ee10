// Notes that are written once, whole or not at all, and are on disk before anyone acts on them.

import { randomUUID } from "node:crypto";
import fs from "node:fs";
import { dirname, join } from "node:path";

function sync(path: string): void {
  const file = fs.openSync(path, "r");
  try {
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}

export class Journal {
  constructor(private readonly folder: string) {
    fs.mkdirSync(folder, { recursive: true });
    sync(dirname(folder));
    sync(dirname(dirname(folder)));
  }

  read<T>(name: string): T | undefined {
    const path = join(this.folder, name);
    if (!fs.existsSync(path)) return undefined;
    // Its writer may have died before it could sync the name.
    sync(this.folder);
    return JSON.parse(fs.readFileSync(path, "utf8"));
  }

  /**
   * Returns what is noted under `name`, which is `note` only if nothing was. A link never replaces
   * a file, so two programs that race get the same answer, with no lock to be left behind.
   */
  writeOnce<T>(name: string, note: T): T {
    const draft = join(this.folder, `${randomUUID()}.draft`);
    fs.writeFileSync(draft, JSON.stringify(note));
    sync(draft);
    try {
      fs.linkSync(draft, join(this.folder, name));
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EEXIST") throw error;
    }
    fs.unlinkSync(draft);
    return this.read<T>(name)!;
  }
}
