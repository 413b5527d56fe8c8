import { join } from "node:path";
import { fileURLToPath } from "node:url";

/** Tests run from `build/test`. */
export const PACKAGE = fileURLToPath(new URL("../../..", import.meta.url));
export const CHECKOUT = join(PACKAGE, "../..");
