import { readFile } from "node:fs/promises";
import { extname } from "node:path";
import { TallowpayError } from "@tallowpay/client";

const MOST_BODY_CHARS = 32_000;
const TYPES = { ".html": "text/html; charset=utf-8", ".js": "text/javascript", ".css": "text/css" };

/** An error whose message is for the caller. */
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** A request listener for handlers by "METHOD /path". Each is given the JSON body and the request, and gives JSON. */
export function jsonRoutes(handlers) {
  return async (request, response) => {
    const answer = (status, value) =>
      response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(value));
    try {
      const handler = handlers[`${request.method} ${request.url}`];
      if (handler === undefined) throw new Refusal(404, "There is no such page.");
      answer(200, await handler(await bodyOf(request), request));
    } catch (error) {
      const { status, message } = refusalFor(error);
      answer(status, { error: message });
    }
  };
}

/** Answers with a file that lies directly in the folder. */
export async function sendFile(response, folder, name) {
  const type = /^[\w-]+\.\w+$/.test(name) && TYPES[extname(name)];
  const body = type && (await readFile(new URL(name, folder)).catch(() => undefined));
  if (body) response.writeHead(200, { "Content-Type": type }).end(body);
  else response.writeHead(404).end();
}

async function bodyOf(request) {
  let text = "";
  for await (const chunk of request.setEncoding("utf8")) {
    text += chunk;
    if (text.length > MOST_BODY_CHARS) throw new Refusal(413, "The request is too large.");
  }
  try {
    return { ...JSON.parse(text || "{}") };
  } catch {
    throw new Refusal(400, "The request is not JSON.");
  }
}

function refusalFor(error) {
  if (error instanceof Refusal) return error;
  if (error instanceof TallowpayError) return new Refusal(error.problem.status || 503, error.problem.detail);
  console.error(error);
  return new Refusal(500, "Something went wrong. Please try again.");
}
