// More indexers for a devnet, as processes that a test can pause, kill and restore.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import { pipeline } from "node:stream";
import type { TestContext } from "node:test";
import { until } from "./devnet.ts";

/** A loopback address that is this process's alone. */
const HOST = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
const INDEX_FILES = ["index.sqlite", "index.sqlite-wal", "index.sqlite-shm"];
let nextPort = 11_000;

export class Indexer {
  readonly url = `http://${HOST}:${nextPort++}`;
  readonly #folder = fs.mkdtempSync(join(tmpdir(), "indexer-"));
  #process!: ChildProcess;
  #exited!: Promise<unknown>;

  /** It posts the events of `account` to `receiver`. */
  constructor(context: TestContext, upstream: string[], receiver: string, account: string) {
    const settings = `
      genesis_file = "${resolve(dirname(process.env.FERRY_NETWORK!), "genesis")}"
      data_dir = "data"
      api_listen = "${new URL(this.url).host}"
      upstream = ${JSON.stringify(upstream)}
      webhooks = [{ name = "shop", url = "${receiver}", secret_file = "secret", accounts = ["${account}"] }]`;
    fs.writeFileSync(join(this.#folder, "relay.toml"), settings);
    fs.writeFileSync(join(this.#folder, "secret"), `whsec_${"A".repeat(32)}`, { mode: 0o600 });
    fs.mkdirSync(join(this.#folder, "backup"));
    this.#start();
    context.after(async () => {
      await this.#kill();
      fs.rmSync(this.#folder, { recursive: true });
    });
  }

  /** Waits until it has every block up to `height`. */
  async reach(height: number): Promise<void> {
    await until("an indexer", async () => {
      const answer = await fetch(`${this.url}/v1/history/items?min_height=${height}`).catch(
        () => null,
      );
      return answer?.ok && ((await answer.json()) as { gaps: unknown[] }).gaps.length === 0;
    });
  }

  async paused(meanwhile: () => Promise<void>): Promise<void> {
    this.#process.kill("SIGSTOP");
    await meanwhile();
    this.#process.kill("SIGCONT");
  }

  /** Kills it, and copies its index from one folder to the other. The first backup is empty. */
  async killed(
    copy: ["data", "backup"] | ["backup", "data"],
    meanwhile: () => Promise<void>,
  ): Promise<void> {
    await this.#kill();
    for (const name of INDEX_FILES) {
      const [from, to] = copy.map((it) => join(this.#folder, it, name)) as [string, string];
      fs.rmSync(to, { force: true });
      if (fs.existsSync(from)) fs.copyFileSync(from, to);
    }
    await meanwhile();
    this.#start();
  }

  #start(): void {
    this.#process = spawn("ferry", ["relay", "--config", "relay.toml"], {
      cwd: this.#folder,
      stdio: "ignore",
    });
    this.#exited = once(this.#process, "exit");
  }

  async #kill(): Promise<void> {
    this.#process.kill("SIGKILL");
    await this.#exited;
  }
}

/** One URL, which streams each call to and from the node that `pick` names. */
export async function streamingBalancer(context: TestContext, pick: () => string): Promise<string> {
  const server = createServer((asked, response) => {
    const { url, method, headers } = asked;
    const call = request(pick() + url, { agent: false, method, headers }, (answer) =>
      pipeline(answer, response.writeHead(answer.statusCode!, answer.headers), () => {}),
    );
    asked.pipe(call.on("error", () => response.destroy()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
