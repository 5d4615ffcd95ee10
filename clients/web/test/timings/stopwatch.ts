// Times one action, and prints its row.

import { readFileSync } from "node:fs";

/** Linux counts a process's time in ticks of this length. */
const TICK_MS = 10;

/** What is read of the program under test, besides the time that passes. */
export interface Gauges {
  /** All that it has used so far. */
  cpuMs(): number | Promise<number>;
  /** The longest that its event loop was blocked, since this was last asked. */
  blockedMs?(): Promise<number>;
}

export type Time = <T>(action: string, work: () => T | Promise<T>) => Promise<T>;

export const HEADING = `| program | wallet | action | wall, s | CPU, s | longest block, s |
| --- | --- | --- | ---: | ---: | ---: |`;

export function stopwatch(program: string, wallet: string, gauges: Gauges): Time {
  return async (action, work) => {
    await gauges.blockedMs?.();
    const [cpuMs, beganMs] = [await gauges.cpuMs(), performance.now()];
    const result = await work();
    const figures = [
      performance.now() - beganMs,
      (await gauges.cpuMs()) - cpuMs,
      await gauges.blockedMs?.(),
    ].map((ms) => (ms === undefined ? "" : (ms / 1000).toFixed(2)));
    console.log(`| ${[program, wallet, action, ...figures].join(" | ")} |`);
    return result;
  };
}

/** The CPU time of every child of this process that has ended. */
export function childrenCpuMs(): number {
  const fields = readFileSync("/proc/self/stat", "utf8").split(") ").pop()!.split(" ");
  const [user, system] = fields.slice(13, 15).map(Number);
  return (user! + system!) * TICK_MS;
}
