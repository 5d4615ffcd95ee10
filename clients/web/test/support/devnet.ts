// A devnet of a test's own, and the `ferry` command pointed at it.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { promisify } from "node:util";
import { Keelchain } from "@ferrybridge/client";

export const FERRY = process.env.FERRY ?? resolve("../../target/release/ferry");
/** It waits on its standard input, so the devnet ends with the test, however that ends. */
const SCRIPT = 'echo "$FERRY_WEB_URL $FERRY_DEVNET_RELAY_URL"; cat';

export class Devnet {
  readonly folder = mkdtempSync(join(tmpdir(), "ferry-web-"));
  readonly networkFile = join(this.folder, "devnet/network.json");
  readonly #children: ChildProcess[] = [];
  #blockMs = 0;
  webUrl = "";
  relayUrl = "";

  async start(blockMs: number): Promise<void> {
    this.#blockMs = blockMs;
    const place = ["--dir", join(this.folder, "devnet"), "--web", "127.0.0.1:0"];
    const line = await this.#firstLineOf([
      "devnet",
      ...place,
      `--block-ms=${blockMs}`,
      "--exec",
      SCRIPT,
    ]);
    [this.webUrl = "", this.relayUrl = ""] = line.split(" ");
  }

  get keelchainUrl(): string {
    return JSON.parse(readFileSync(this.networkFile, "utf8")).keelchain_url;
  }

  keelchain(): Keelchain {
    return new Keelchain(this.keelchainUrl);
  }

  /** One of the simulated Keelchain's controls, which no page can reach. */
  async control(method: string, ...params: unknown[]): Promise<unknown> {
    const config = readFileSync(join(this.folder, "devnet/keelchain-0/config.toml"), "utf8");
    const address = config.match(/^control = "(.*)"/m)?.[1];
    assert(address, "Keelchain's configuration names no control port");
    return await new Keelchain(address).call(method, params);
  }

  /**
   * Has `pay` put a fast deposit in the mempool, mines it, and mines no more until `advanced` returns.
   * A lender would otherwise race the mint.
   */
  async advance(pay: () => Promise<unknown>, advanced: () => Promise<unknown>): Promise<void> {
    await this.control("setpace", "on_demand", 0);
    await pay();
    await this.control("mine", 1);
    await advanced();
    await this.control("setpace", "fixed", this.#blockMs);
  }

  /** Starts `ferry web`, and returns where it serves. */
  async ownServer(...options: string[]): Promise<string> {
    const line = await this.#firstLineOf(["web", "--listen", "127.0.0.1:0", ...options]);
    return line.slice(line.indexOf("http"));
  }

  /** Runs `ferry wallet` with the wallet file of this name, and returns its JSON. */
  async wallet(name: string, command: string[], input = "") {
    const env = {
      FERRY_WALLET: join(this.folder, `${name}.json`),
      FERRY_NETWORK: this.networkFile,
    };
    const flags = ["new", "restore"].includes(command[0]!) ? ["--no-passphrase"] : ["--yes"];
    const running = promisify(execFile)(FERRY, ["wallet", "--json", ...command, ...flags], {
      env,
      maxBuffer: Infinity,
    });
    // A command that reads nothing may have ended already, and even an empty write would then fail.
    running.child.stdin?.end(input || undefined);
    return JSON.parse((await running).stdout);
  }

  /** Starts `ferry wallet serve` with the wallet file of this name. */
  async walletService(name: string, tokenFile: string, listen = "127.0.0.1:0", ...more: string[]) {
    const line = await this.#firstLineOf([
      ...["wallet", "--wallet", join(this.folder, `${name}.json`), "--network", this.networkFile],
      ...["serve", "--json", "--listen", listen, "--token-file", tokenFile, ...more],
    ]);
    const service = this.#children.at(-1)!;
    return { url: JSON.parse(line).url as string, stop: () => stop(service) };
  }

  async stop(): Promise<void> {
    for (const child of this.#children) await stop(child);
    rmSync(this.folder, { recursive: true, force: true });
  }

  async #firstLineOf(command: string[]): Promise<string> {
    const child = spawn(FERRY, command, { stdio: ["pipe", "pipe", "pipe"] });
    await once(child, "spawn");
    this.#children.push(child);
    const complaints = text(child.stderr);
    for await (const line of createInterface(child.stdout)) return line;
    throw new Error(`ferry ${command[0]} ended before it was ready: ${await complaints}`);
  }
}

async function stop(child: ChildProcess): Promise<void> {
  if (child.kill("SIGINT")) await once(child, "exit");
}
