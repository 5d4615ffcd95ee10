// What the Rust crates make of some inputs. `cargo test -p quay-api` writes the file afresh, so it
// can't fall behind a change to the protocol.

import { readFileSync } from "node:fs";

const path = new URL("../../../../target/tmp/client-vectors.json", import.meta.url);

export const vectors = JSON.parse(readFileSync(path, "utf8"));
