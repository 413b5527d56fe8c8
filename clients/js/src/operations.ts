import type { components, operations } from "./schema.js";

/** The API's JSON, by the names in its OpenAPI description. */
export type Schemas = components["schemas"];

export type Operation = keyof operations;

/** The operations that take an idempotency key. */
export type KeyedOperation = {
  [Op in Operation]: operations[Op]["parameters"] extends { header: { "Idempotency-Key": string } } ? Op : never;
}[Operation];

type Json<T> = { content: { "application/json": T } };

/** Every other sum is at most 10^12, but a balance can pass what a `number` holds. */
export type Account = Omit<Schemas["Account"], "balance" | "held"> & { balance: bigint; held?: bigint };

export type BodyOf<Op extends Operation> = [NonNullable<operations[Op]["requestBody"]>] extends [never]
  ? undefined
  : NonNullable<operations[Op]["requestBody"]> extends Json<infer Body>
    ? Body
    : never;

export type ValueOf<Op extends Operation> = Op extends "readAccount"
  ? Account
  : operations[Op]["responses"] extends { 200: Json<infer Value> } | { 201: Json<infer Value> }
    ? Value
    : never;

export type QueryOf<Op extends Operation> = NonNullable<operations[Op]["parameters"]["query"]>;
