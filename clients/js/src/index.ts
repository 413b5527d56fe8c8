export type { Call } from "./call.js";
export { TallowpayClient } from "./client.js";
export type { SendOptions } from "./errand.js";
export type { Host } from "./host.js";
export type { Account, BodyOf, KeyedOperation, Operation, QueryOf, Schemas, ValueOf } from "./operations.js";
export type { Applied, Failed, Outcome, Problem, Result } from "./result.js";
export { isSettled, orThrow, TallowpayError } from "./result.js";
export type { Settings, WriteStorage } from "./settings.js";
export type { AnyWrite, Write } from "./write.js";
