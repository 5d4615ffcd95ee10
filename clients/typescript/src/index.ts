// A Ferrybridge client for browsers and Node. It trusts the network file and one Keelchain node,
// and checks all that a Quay node says about coins. See docs/guides/integrating.md.

export { accountOf, keyOf } from "./accounts.ts";
export { formatCoins, parseCoins, UNITS_PER_COIN } from "./amounts.ts";
export { jsonOf } from "./answers.ts";
export { Bridge, type FoundAccount } from "./bridge.ts";
export { type DepositChoices, isFeeLarge, LargeFeeError, sweepFeeMax } from "./deposit-terms.ts";
export { BadPayeeError } from "./payees.ts";
export type { Options, Paging } from "./reader.ts";
export {
  decryptWords,
  encryptWords,
  isEncrypted,
  PASSPHRASE_CHARACTERS_MIN,
} from "./encryption.ts";
export * from "./errors.ts";
export * from "./history.ts";
export { type Invoice, invoiceIn, invoiceOf, type InvoiceTerms } from "./invoice.ts";
export type { Checking, InvoiceProof, InvoiceState } from "./invoice-states.ts";
export {
  type Asking,
  InvoiceError,
  type Ledger,
  type LinkPayment,
  type ListedInvoice,
  type Route,
  type Routing,
} from "./invoicing.ts";
export type { Holdings } from "./keelchain/balance.ts";
export { Keelchain } from "./keelchain/client.ts";
export { firstKeyOf } from "./keelchain/descriptors.ts";
export type { Raising } from "./keelchain/payer.ts";
export type { Payment, Refund, RefundQuote, UnsignedRefund } from "./keelchain/refunds.ts";
export { spendOf } from "./keelchain/refunds.ts";
export { scriptHexOf, scriptOf } from "./keelchain/scripts.ts";
export type { Unsigned } from "./keelchain/transactions.ts";
export type { DroppedPayment, ListedPayment, SentPayment } from "./keelchain/unburied.ts";
export { ACCOUNTS_MAX, Keys, newMnemonic } from "./keys.ts";
export { isLinkText, linkIn, type Payee, payeeIn, type PaymentLink, uriOf } from "./links.ts";
export { hashOfSecret, type Lock, newSecret } from "./locks.ts";
export type { KeelchainCoin, News, Pulse, Update } from "./news.ts";
export { cosign, type Proposal } from "./policies.ts";
export { Quay, type Confirmed } from "./quay/client.ts";
export type { Fate } from "./quay/fate.ts";
export type { KeyStanding } from "./quay/payment-keys.ts";
export type { Policy } from "./quay/policy.ts";
export {
  requestId,
  transferFee,
  withdrawalIn,
  type Action,
  type SignedRequest,
  type Timeout,
} from "./quay/requests.ts";
export { type QuayPayee, quayPayeeIn, taggedAddressOf } from "./quay-payees.ts";
export type { Storage } from "./storage.ts";
export type { SwapState } from "./swaps/deciding.ts";
export type { SwapDirection } from "./swaps/maker.ts";
export type { Swapping, SwapProgress } from "./swaps/swaps.ts";
export { type SwapTerms, swapTermsIn } from "./swaps/terms.ts";
export type * from "./types.ts";
export {
  type Depositing,
  type Keyed,
  type Listening,
  type Locking,
  type Paying,
  type Sending,
  Wallet,
  type Withdrawing,
} from "./wallet.ts";
export { mnemonicIn } from "./words.ts";
