import { createHmac } from "node:crypto";
import { readFileSync } from "node:fs";

const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");

/** Signs a token with the cluster's own key. It stands in for an identity provider. */
export function signToken(keyFile, subject, lifeS = 3_600) {
  const now = Math.floor(Date.now() / 1_000);
  const signed = `${encode({ alg: "HS256" })}.${encode({ sub: subject, iat: now, exp: now + lifeS })}`;
  return `${signed}.${createHmac("sha256", readFileSync(keyFile)).update(signed).digest("base64url")}`;
}
