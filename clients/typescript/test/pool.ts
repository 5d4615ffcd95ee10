// Indexers of a test's own, behind one URL, and the faults that they can have.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import * as net from "node:net";
import { dirname, join, resolve } from "node:path";
import { pipeline } from "node:stream";
import { published, until } from "./devnet.ts";

export const FERRY = process.env.FERRY ?? resolve("../../target/release/ferry");

/** Returns its URL. It doesn't keep the test's process alive. */
export async function serving(server: net.Server, host = "127.0.0.1"): Promise<string> {
  server.on("connection", (socket) => socket.unref());
  await once(server.listen(0, host).unref(), "listening");
  return `http://${host}:${(server.address() as net.AddressInfo).port}`;
}

/** A load balancer that passes each call to the URL that `choose` gives. */
export function balancer(choose: () => string): Promise<string> {
  const server = createServer((call, answer) => {
    const passed = request(choose() + call.url, { method: call.method, agent: false }, (reply) => {
      answer.writeHead(reply.statusCode!, { "content-type": reply.headers["content-type"] ?? "" });
      pipeline(reply, answer, () => {});
    });
    passed.on("error", () => (answer.headersSent ? answer.destroy() : answer.writeHead(502).end()));
    answer.on("close", () => passed.destroy());
    call.pipe(passed);
  });
  return serving(server);
}

export class Indexer {
  url = "";
  #process?: ChildProcess;
  #isCutOff = false;
  readonly #links = new Set<net.Socket>();

  constructor(private readonly folder: string) {}

  /** Starts it with a webhook for `account`, and takes the backup that `restored` goes back to. */
  async found(account: string, webhookUrl: string): Promise<void> {
    const upstream = new URL(published.quay_urls[0]!);
    const link = net.createServer((socket) => {
      if (this.#isCutOff) return void socket.destroy();
      this.#links.add(socket);
      pipeline(socket, net.connect(Number(upstream.port), upstream.hostname), socket, () => {});
    });
    // No outgoing connection takes a port of this address, so it stays free between two lives.
    const spare = net.createServer();
    this.url = await serving(spare, "127.0.0.2");
    await once(spare.close(), "close");
    mkdirSync(this.folder);
    writeFileSync(join(this.folder, "secret"), `whsec_${Buffer.alloc(32, 1).toString("base64")}`);
    const config = `
      genesis_file = "${resolve(dirname(process.env.FERRY_NETWORK!), "genesis")}"
      data_dir = "data"
      api_listen = "${new URL(this.url).host}"
      upstream = ["${await serving(link)}"]
      [[webhooks]]
      name = "shop"
      url = "${webhookUrl}"
      secret_file = "secret"
      accounts = ["${account}"]`;
    writeFileSync(join(this.folder, "relay.toml"), config);
    await this.#restart(() => {});
    const head = () => fetch(`${this.url}/v1/history/items?limit=1`).catch(() => null);
    await until("an indexer", async () => (await head())?.ok);
    await this.#restart((data) => cpSync(data, `${data}.backup`, { recursive: true }));
  }

  /** Each lasts until {@link mend}, or until the indexer has caught up. */
  readonly faults = {
    hangs: () => this.#process!.kill("SIGSTOP"),
    lags: () => {
      this.#isCutOff = true;
      this.#links.forEach((socket) => socket.destroy());
    },
    killed: () => this.#restart(() => {}),
    emptied: () => this.#restart((data) => rmSync(data, { recursive: true, force: true })),
    restored: () =>
      this.#restart((data) => {
        rmSync(data, { recursive: true, force: true });
        cpSync(`${data}.backup`, data, { recursive: true });
      }),
  };

  mend(): void {
    this.#isCutOff = false;
    this.#process!.kill("SIGCONT");
  }

  async kill(): Promise<void> {
    if (this.#process?.kill("SIGKILL")) await once(this.#process, "exit");
  }

  async #restart(meanwhile: (dataFolder: string) => void): Promise<void> {
    await this.kill();
    meanwhile(join(this.folder, "data"));
    const options = { cwd: this.folder, stdio: "ignore" } as const;
    this.#process = spawn(FERRY, ["relay", "--config", "relay.toml"], options);
  }
}
