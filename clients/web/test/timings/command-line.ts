// Every command of `ferry wallet`.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { FERRY } from "../support/devnet.ts";
import { signPsbt } from "../support/signer.ts";
import { childrenCpuMs, stopwatch, type Time } from "./stopwatch.ts";
import { PASSPHRASE, type Subject } from "./subject.ts";

/** As a share of the large wallet's coins, nearly as many as one transaction holds. */
const MOST = 0.84;

interface Options {
  /** What the table calls it, if not by its first word. */
  label?: string;
  wallet?: string;
  input?: string;
  /** The file that takes what it prints. */
  output?: string;
}

export class CommandLine {
  readonly #time: Time;

  constructor(private readonly subject: Subject) {
    this.#time = stopwatch("command line", subject.size.name, { cpuMs: childrenCpuMs });
    writeFileSync(subject.file("passphrase"), PASSPHRASE, { mode: 0o600 });
  }

  async everyday(): Promise<void> {
    await this.#books();
    await this.#keys();
    await this.#onQuay();
    await this.#onKeelchain();
  }

  async withoutOperators(): Promise<void> {
    const { queued } = await this.subject.leaveWithdrawals();
    await this.#run(`cancel ${queued}`, { label: "cancel a withdrawal" });
    await this.subject.letWithdrawalsTimeOut();
    await this.#run("reclaim --no-wait");
  }

  /** The wallet's key no longer acts for its account after this. */
  async handOver(): Promise<void> {
    const { account, shop } = this.subject;
    await this.#run(`send 0.01 ${shop} --id third`, { label: "send --id, a new one" });
    await this.#run(`send 0.01 ${shop} --id first`, { label: "send --id, the oldest" });
    await this.#run(`policy set --threshold 1 --owner ${account}`, { label: "policy set" });
    await this.#run("policy show", { label: "policy show" });
    await this.#run(`send 0.01 ${shop} --unsigned request.json`, { label: "send --unsigned" });
    await this.#run("sign request.json");
    await this.#run("submit request.json");
    await this.#run(`rotate ${shop}`);
  }

  async #books(): Promise<void> {
    const { account, shop, keys } = this.subject;
    await this.#run(`pay-batch ${this.subject.sheet(10)} --again`, { label: "pay-batch, 10 rows" });
    await this.#run("statement", { label: "statement, the first" });
    await this.#run("statement", { label: "statement, again", output: "statement.json" });
    await this.#run(`statement --account ${shop}`, { label: "statement, the payee's first" });
    await this.#run("verify statement.json", { label: "verify a statement" });
    await this.#run("reserves reserves.json --challenge today");
    await this.#run("verify reserves.json", { label: "verify reserves" });
    const customers = `--account ${account} --descriptor ${keys.descriptor} --range 1..101`;
    await this.#run(`addresses ${customers}`, { label: "addresses, 100" });
    await this.#time("serve, start and stop", async () => {
      const service = this.#spawn("serve --listen 127.0.0.1:0", "subject", "pipe");
      service.stdout!.once("data", () => service.kill());
      await once(service, "exit");
    });
  }

  async #keys(): Promise<void> {
    await this.#run("new --no-passphrase", { wallet: "other" });
    await this.#run("restore --no-passphrase", { wallet: "twin", input: this.subject.words });
    for (const command of ["encrypt", "decrypt", "key", "descriptors"]) await this.#run(command);
  }

  async #onQuay(): Promise<void> {
    await this.#run("balance");
    await this.#run(`send 0.01 ${this.subject.shop}`);
    await this.#run("withdraw 0.01 --quote", { label: "withdraw --quote" });
    await this.#run("withdraw 0.01 --no-wait");
    await this.#run("status --all");
  }

  async #onKeelchain(): Promise<void> {
    const { subject } = this;
    const own = subject.keys.address;
    await this.#run("deposit", { label: "deposit, its address" });
    await this.#run("deposit 0.1 --no-wait");
    await this.#run("bump --fee-rate 30 --no-wait");
    await this.#run("cancel --no-wait", { label: "cancel a deposit" });
    await subject.refill();
    await this.#run(`pay 0.1 ${own} --no-wait`);
    await subject.refill();
    await this.#run(`pay all ${own} --no-wait`, { label: "pay all" });
    await subject.refill();
    const most = `pay ${(MOST * subject.size.coins).toFixed(2)} ${own} --psbt`;
    const printed = await this.#run(most, { label: "pay most, as a PSBT" });
    writeFileSync(subject.file("all.psbt"), signPsbt(JSON.parse(printed).psbt, subject.words));
    await this.#run("broadcast all.psbt --no-wait", { label: "broadcast that" });
    await subject.refill();
    await subject.leaveRefundableDeposit();
    await this.#run("refund --no-wait");
    await subject.mine(1);
  }

  /** Returns what it printed. */
  async #run(command: string, options: Options = {}): Promise<string> {
    const { label = command.split(" ")[0]!, wallet = "subject", output = "printed" } = options;
    const file = openSync(this.subject.file(output), "w");
    const [status] = await this.#time(label, () => {
      const child = this.#spawn(command, wallet, file);
      child.stdin!.end(options.input);
      return once(child, "exit");
    });
    closeSync(file);
    const printed = readFileSync(this.subject.file(output), "utf8");
    if (status !== 0) throw new Error(`${command} failed: ${printed}`);
    return printed;
  }

  #spawn(command: string, wallet: string, output: number | "pipe") {
    const { folder, networkFile } = this.subject.devnet;
    return spawn(FERRY, ["wallet", "--json", "--yes", ...command.split(" ")], {
      cwd: folder,
      env: {
        FERRY_WALLET: `${wallet}.json`,
        FERRY_NETWORK: networkFile,
        FERRY_PASSPHRASE_FILE: "passphrase",
      },
      stdio: ["pipe", output, "ignore"],
    });
  }
}
