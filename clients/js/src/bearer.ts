/** The claims by which a gateway finds a token's account. They are only read: verifying them is the gateway's job. */
export interface Bearer {
  subject: string;
  issuer: string;
  audiences: string[];
}

/** Undefined if the token is no JWT with a subject. */
export function bearerOf(token: string): Bearer | undefined {
  const [header, claims] = token.trim().split(".").slice(0, 2).map(decode);
  if (header === undefined || typeof claims?.sub !== "string") {
    return undefined;
  }
  return header.alg === "HS256"
    ? { subject: claims.sub, issuer: "", audiences: [] }
    : { subject: claims.sub, issuer: String(claims.iss), audiences: [claims.aud].flat().map(String) };
}

/** Whether the claims alone show it. */
export function sameAccount(one: Bearer | undefined, other: Bearer | undefined): boolean {
  return one !== undefined && one.subject === other?.subject && one.issuer === other.issuer && sameAudience(one, other);
}

/** A valid token has exactly one audience that gives a role. So it is the same one if either list holds the other. */
export function sameAudience(one: Bearer, other: Bearer): boolean {
  const covers = (all: Bearer, some: Bearer): boolean => some.audiences.every((each) => all.audiences.includes(each));
  return covers(one, other) || covers(other, one);
}

function decode(part: string): Record<string, unknown> | undefined {
  try {
    const bytes = Uint8Array.from(atob(part.replaceAll("-", "+").replaceAll("_", "/")), (char) => char.charCodeAt(0));
    return JSON.parse(new TextDecoder().decode(bytes)) ?? undefined;
  } catch {
    return undefined;
  }
}
