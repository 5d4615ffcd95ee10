import { ACCOUNTS_MAX, type Keys } from "./keys.ts";
import * as rows from "./quay/rows.ts";
import { Reader } from "./reader.ts";
import { Wallet } from "./wallet.ts";

/** One of the accounts of a set of words, and what it holds in units. */
export interface FoundAccount {
  keys: Keys;
  account: string;
  quay: number;
  /** With what waits for a block. */
  keelchain: number;
  unsweptDeposits: number;
}

/** A client of both ledgers, for any number of users. */
export class Bridge extends Reader {
  wallet(keys: Keys): Wallet {
    return new Wallet(this, keys);
  }

  /**
   * The account of these keys, and each other account of their words that is in use. It looks at every
   * number, since an account that was emptied leaves no trace to mark a gap.
   */
  async *accountsOf(own: Keys): AsyncGenerator<FoundAccount> {
    await this.quay.refresh();
    await this.rosters.newest(this.quay);
    for (let number = 0; number < (own.hasSiblings ? ACCOUNTS_MAX : 1); number++) {
      const keys = own.sibling(number);
      const wallet = this.wallet(keys);
      const [row, { balance, arriving }, deposits] = await Promise.all([
        this.quay.get(rows.account(keys.accountKey)),
        wallet.keelchainHoldings(),
        wallet.payments(),
      ]);
      const [keelchain, unsweptDeposits] = [balance + arriving, deposits.length];
      if (keys === own || row || keelchain + unsweptDeposits > 0)
        yield {
          keys,
          account: wallet.account,
          quay: row?.balance ?? 0,
          keelchain,
          unsweptDeposits,
        };
    }
  }
}
