// Postcard, the encoding under every hash on Quay: integers are LEB128, bytes follow their length,
// a struct is its fields in order, and an enum is its variant's number and then its fields.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { checkUnits } from "../amounts.ts";
import { demand, FerryError } from "../errors.ts";
import type { Hex } from "../types.ts";

export { concatBytes as join };

export function byte(value: number): Uint8Array {
  if (value !== (value & 0xff)) throw new FerryError(`${value} is not a byte`);
  return Uint8Array.of(value);
}

export function varint(value: number | bigint): Uint8Array {
  let rest = typeof value === "bigint" ? value : BigInt(checkUnits(value));
  const bytes = [];
  for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(rest));
}

export function blob(bytes: Uint8Array): Uint8Array {
  return concatBytes(varint(bytes.length), bytes);
}

export function text(value: string): Uint8Array {
  return blob(utf8ToBytes(value));
}

/** 32 bytes with no length before them, as Keelchain keys are written. */
export function raw32(value: Hex): Uint8Array {
  if (!/^[0-9a-f]{64}$/i.test(value)) throw new FerryError(`"${value}" is not 64 hex digits`);
  return hex.decode(value);
}

/** An account, a digest or an id. */
export function id32(value: Hex): Uint8Array {
  return blob(raw32(value));
}

/** A transaction's id is shown backwards. */
export function txid(value: Hex): Uint8Array {
  return blob(raw32(value).reverse());
}

export function outpoint(value: string): Uint8Array {
  const [, id, vout] = /^(\w+):(\d+)$/.exec(value) ?? [];
  if (id === undefined) throw new FerryError(`"${value}" is not TXID:VOUT`);
  return concatBytes(txid(id), varint(Number(vout)));
}

/** The namespace keeps digests of different kinds of value apart. */
export function digest(namespace: string, ...fields: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(text(namespace), ...fields));
}

/** Reads a value's fields in order. It may stop early, so a row can gain fields at its end. */
export class Reader {
  #position = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get isAtEnd(): boolean {
    return this.#position === this.bytes.length;
  }

  take(length: number): Uint8Array {
    demand(this.#position + length <= this.bytes.length, "a value ends too soon");
    return this.bytes.slice(this.#position, (this.#position += length));
  }

  byte(): number {
    return this.take(1)[0]!;
  }

  bigint(): bigint {
    for (let value = 0n, shift = 0n; shift < 70n; shift += 7n) {
      const next = this.byte();
      value |= BigInt(next & 0x7f) << shift;
      if (next < 0x80 && value < 1n << 64n) return value;
    }
    demand(false, "a number takes more than 64 bits");
  }

  number(): number {
    return checkUnits(Number(this.bigint()));
  }

  blob(): Uint8Array {
    return this.take(this.number());
  }

  raw32(): Hex {
    return hex.encode(this.take(32));
  }

  id32(): Hex {
    return hex.encode(this.blob());
  }

  txid(): Hex {
    return hex.encode(this.blob().reverse());
  }

  option<T>(read: () => T): T | null {
    return this.byte() === 0 ? null : read();
  }

  list<T>(read: () => T): T[] {
    return Array.from({ length: this.number() }, read);
  }

  /** Reads the fields of whichever variant is next. */
  variant<T>(...variants: (() => T)[]): T {
    const read = variants[this.number()];
    demand(read, "a row has a form that this version of the client doesn't know");
    return read();
  }
}
