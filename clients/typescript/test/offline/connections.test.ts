import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Keelchain } from "../../src/keelchain/client.ts";

test("a call on a connection that the node has closed is made once more", async (context) => {
  let closings = 1;
  const server = createServer((request, response) =>
    closings-- > 0 ? request.socket.destroy() : response.end('{"result": 7}'),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const keelchain = new Keelchain(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  assert.equal(await keelchain.height(), 7);
  closings = 2;
  await assert.rejects(keelchain.height(), /doesn't answer/);
});
