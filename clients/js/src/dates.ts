/** Both clocks are read in whole milliseconds, and not at the very moments that the round trip is timed. */
const SLACK_MS = 5;

/** The rest of a longer round trip is more likely to have been spent waiting at the gateway. */
const LONGEST_WAY_BACK_MS = 100;

/** The end of what a UUID of version 7 can hold. */
const LAST_MS = 2 ** 48 - 1;

export function clamp(value: number, least: number, most: number): number {
  return Math.max(least, Math.min(most, value));
}

/** A time that `Began-Ms` and a key can both hold. */
export function dateOf(unixMs: number): number {
  return clamp(Math.round(unixMs), 1, LAST_MS);
}

/**
 * A gateway's clock less our own, after an answer with `Now-Ms`. The gateway read its clock at some moment of the round
 * trip, which bounds the true offset. One within those bounds stays. Any other moves by at most twice the proven error,
 * so it is never left further from the truth.
 */
export function correctedOffset(offsetMs: number, gatewayMs: number, ownMs: number, roundTripMs: number): number {
  const least = gatewayMs - ownMs;
  const proven = Math.max(least - offsetMs, offsetMs - (least + roundTripMs));
  if (gatewayMs <= 0 || gatewayMs > LAST_MS || proven <= SLACK_MS) {
    return offsetMs;
  }
  const likeliest = least + Math.min(roundTripMs / 2, LONGEST_WAY_BACK_MS);
  return clamp(likeliest, offsetMs - 2 * proven, offsetMs + 2 * proven);
}

/** A UUID of version 7 that bears this time. Pages that are not served securely have no `crypto.randomUUID`. */
export function newKey(unixMs: number): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  const fields = new DataView(bytes.buffer);
  fields.setBigUint64(0, (BigInt(dateOf(unixMs)) << 16n) | 0x7000n | (fields.getBigUint64(0) & 0xfffn));
  fields.setUint8(8, 0x80 | (fields.getUint8(8) & 0x3f));
  return hex(bytes).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function hex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
