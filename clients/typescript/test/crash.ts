// Loaded ahead of a program, this kills it at step CRASH_AT. There is a step before and after each
// call that changes the disk or reaches a node, and one in the middle of each write.

import fs from "node:fs";

let steps = 0;

function step(lastAct = () => {}): void {
  if (steps++ !== Number(process.env.CRASH_AT)) return;
  lastAct();
  process.kill(process.pid, "SIGKILL");
}

const { writeFileSync, linkSync, unlinkSync } = fs;
fs.writeFileSync = (path, text) => {
  step();
  step(() => writeFileSync(path, String(text).slice(0, 9)));
  writeFileSync(path, text);
};
fs.linkSync = (from, to) => (step(), linkSync(from, to));
fs.unlinkSync = (path) => (step(), unlinkSync(path));

const { fetch } = globalThis;
globalThis.fetch = async (url, init) => {
  if (!String(url).includes("/v1/requests")) return fetch(url, init);
  step();
  const answer = fetch(url, init);
  // Long enough for the request to leave, and mostly too short for it to land.
  await new Promise((resolve) => setTimeout(resolve, 5));
  step();
  return answer.finally(step);
};
