// `@ferrybridge/client/service`: a client of `ferry wallet serve`, which holds a business's key and
// checks Quay's proofs for it.

export { formatCoins, parseCoins } from "../amounts.ts";
export { WalletService } from "./client.ts";
export { BadEventError, readEvent, type ServiceEvent } from "./events.ts";
export type * from "./models.ts";
export { ServiceError, ServiceUnavailableError } from "./transport.ts";
