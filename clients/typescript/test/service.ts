// A `ferry wallet serve` with a new account, for what runs under `ferry devnet --exec`.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { WalletService } from "../src/service/index.ts";

export const PAYEE = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

export async function ferry(...command: string[]): Promise<string> {
  return (await promisify(execFile)("ferry", command)).stdout;
}

export async function startService(...options: string[]) {
  const folder = mkdtempSync(join(tmpdir(), "ferry-service-"));
  const wallet = ["wallet", "--json", "--yes", "--wallet", join(folder, "wallet.json")];
  await ferry(...wallet, "new", "--no-passphrase");
  const serve = [...wallet, "serve", "--listen", "127.0.0.1:0", ...options];
  const child = spawn("ferry", serve, { stdio: ["ignore", "pipe", "inherit"] });
  const about = JSON.parse((await once(createInterface(child.stdout), "line"))[0]);
  const token = readFileSync(about.token_file, "utf8");
  const stop = async () => {
    if (child.kill()) await once(child, "exit");
    rmSync(folder, { recursive: true });
  };
  const { url, account, database } = about as Record<"url" | "account" | "database", string>;
  return {
    service: new WalletService(url, token),
    url,
    account,
    database,
    token,
    wallet,
    folder,
    pid: child.pid,
    stop,
  };
}

/** The first `most` of some items. */
export async function all<T>(items: AsyncIterable<T>, most = Infinity): Promise<T[]> {
  const found: T[] = [];
  for await (const item of items) if (found.push(item) === most) break;
  return found;
}
