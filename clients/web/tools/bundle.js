// Builds the files that crates/support/web embeds. With --check, fails if the committed ones differ.

import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const home = resolve(dirname(fileURLToPath(import.meta.url)), "..");
const folder = resolve(home, "../../crates/support/web/generated");
const NOTICE = "Generated from clients/web by `npm run build -w clients/web`. Do not edit.";

const { outputFiles, metafile } = await build({
  absWorkingDir: home,
  entryPoints: [
    { in: "src/main.tsx", out: "app" },
    { in: "src/wallet/encryption-worker.ts", out: "encryption" },
    { in: "../typescript/src/signing-worker.ts", out: "signing" },
    { in: "src/styles/index.css", out: "app" },
  ],
  outdir: folder,
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  conditions: ["source"],
  // libwally looks for it in `window`, which a worker lacks.
  define: { "window.crypto": "crypto" },
  loader: { ".woff2": "file" },
  assetNames: "font",
  legalComments: "none",
  banner: { js: `// ${NOTICE} Licences: /licences.txt`, css: `/* ${NOTICE} */` },
  metafile: true,
  write: false,
});

const files = new Map(outputFiles.map((file) => [file.path, Buffer.from(file.contents)]));
for (const name of readdirSync(join(home, "static"))) {
  const text = `${readFileSync(join(home, "static", name), "utf8")}<!-- ${NOTICE} -->\n`;
  files.set(join(folder, name), Buffer.from(text));
}
const wally = new URL(import.meta.resolve("wallycore/libwally_wasm/wallycore.wasm"));
files.set(join(folder, "wallycore.wasm"), readFileSync(wally));
files.set(join(folder, "licences.txt"), Buffer.from(licences(Object.keys(metafile.inputs))));

if (process.argv.includes("--check")) {
  const stale = [...files].filter(([path, bytes]) => !bytes.equals(readFileSync(path)));
  for (const [path] of stale) console.error(`${path} is stale: run npm run build -w clients/web`);
  process.exitCode = stale.length > 0 ? 1 : 0;
} else {
  for (const [path, bytes] of files) writeFileSync(path, bytes);
}

/** The licence of every package that has a part in the bundle. */
function licences(inputs) {
  const roots = inputs.flatMap((path) => path.match(/.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []);
  const texts = roots.map((root) => {
    const name = readdirSync(resolve(home, root)).find((it) => /^licen[cs]e/i.test(it));
    const read = (file) => readFileSync(resolve(home, root, file), "utf8");
    const { author, license } = JSON.parse(read("package.json"));
    const text = name ? read(name).trim() : `Copyright ${author}. Licence: ${license}.`;
    return `== ${root.split("node_modules/").pop()} ==\n\n${text}`;
  });
  return `${[NOTICE, ...[...new Set(texts)].sort()].join("\n\n")}\n`;
}
