import { once } from "node:events";
import { type IncomingHttpHeaders, type IncomingMessage, request } from "node:http";
import type { Socket } from "node:net";
import { buffer } from "node:stream/consumers";
import { type Listening, listen } from "../kit/listen.js";

export interface Relayed {
  method: string | undefined;
  headers: IncomingHttpHeaders;
  status: number;
  /** Whether the caller's connection had carried a request before. */
  kept: boolean;
}

/** Passes requests to a gateway. Where `delivers` says no, it drops the caller's connection in place of the answer. */
export function relay(gateway: string, delivers: (relayed: Relayed) => boolean | Promise<boolean>): Promise<Listening> {
  const used = new WeakSet<Socket>();
  return listen(async (incoming, outgoing) => {
    const { method, headers, socket, url } = incoming;
    const kept = used.has(socket);
    used.add(socket);
    const [answer] = (await once(incoming.pipe(request(gateway + url, { method, headers })), "response")) as [
      IncomingMessage,
    ];
    const [status, body] = [answer.statusCode ?? 0, await buffer(answer)];
    if (await delivers({ method, headers, status, kept })) {
      outgoing.writeHead(status, answer.headers).end(body);
    } else {
      socket.destroy();
    }
  });
}
