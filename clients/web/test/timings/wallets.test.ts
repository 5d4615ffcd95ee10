// Prints how long each wallet action takes, on a new wallet and on a large one. No time fails it.
// Run it on Linux with `npm run timings -w clients/web`. See journal/wallet-timings.md.

import { test } from "node:test";
import { inWorld } from "../support/world.ts";
import { Client } from "./client.ts";
import { CommandLine } from "./command-line.ts";
import { WebWallet } from "./page.ts";
import { payRows, UNITS_FOR_ROWS } from "./rows.ts";
import { HEADING } from "./stopwatch.ts";
import { type Size, Subject } from "./subject.ts";

const SIZES: Size[] = [
  { name: "new", coins: 1, payments: 0 },
  { name: "large", coins: 2_000, payments: 100_000 },
];

test("5,000 mixed rows are paid from a file, and through the service", (t) =>
  inWorld(t, async ({ devnet }) => {
    const subject = new Subject(devnet, SIZES[0]!);
    await subject.grow(UNITS_FOR_ROWS);
    console.log(HEADING);
    await payRows(subject);
  }));

for (const size of SIZES) {
  test(`every action succeeds on a ${size.name} wallet`, (t) =>
    inWorld(t, async ({ devnet, arrive }) => {
      const subject = new Subject(devnet, size);
      await subject.grow();
      const commandLine = new CommandLine(subject);
      const page = await WebWallet.open(subject, await arrive(devnet.webUrl));
      const programs = [commandLine, new Client(subject), page];
      console.log(HEADING);
      for (const program of programs) await program.everyday();
      await subject.stopOperators();
      for (const program of programs) await program.withoutOperators();
      await commandLine.handOver();
    }));
}
