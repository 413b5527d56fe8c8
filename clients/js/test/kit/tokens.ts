import { createHmac } from "node:crypto";

/** A token as the cluster signs them. `expiry` is in Unix seconds. */
export function tokenOf(subject: string, expiry = 2 ** 32, key: Buffer | string = "any"): string {
  const signed = [{ alg: "HS256" }, { sub: subject, exp: expiry }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signed}.${createHmac("sha256", key).update(signed).digest("base64url")}`;
}

/** A provider's token, for a mock that checks no signature. */
export function providersToken(iss: string, aud: string | string[], sub = "ann"): string {
  const parts = [{ alg: "RS256" }, { iss, aud, sub }, "unsigned"];
  return parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
}
