import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { FailureSchema, GatewayService, Retry } from "./gen/ferry/v1/gateway_pb.js";

export type Gateway = Client<typeof GatewayService>;

/** Trusts only the gateway's own certificate, and sends the token with each request. */
export function connect(address: string, certificateFile: string, tokenFile: string): Gateway {
  const token = readFileSync(tokenFile, "utf8").trim();
  const transport = createConnectTransport({
    baseUrl: `https://${address}`,
    httpVersion: "2",
    nodeOptions: { ca: readFileSync(certificateFile) },
    pingIntervalMs: 5000,
    interceptors: [
      (next) => (request) => {
        request.header.set("Authorization", `Bearer ${token}`);
        return next(request);
      },
    ],
  });
  return createClient(GatewayService, transport);
}

const firstPauseMs = 250;
const lastPauseMs = 4000;

/** Repeats a request, unchanged, until it succeeds or the gateway says that repeating it is of no use. */
export async function persist<T>(request: () => Promise<T>): Promise<T> {
  for (let pauseMs = firstPauseMs; ; pauseMs = Math.min(2 * pauseMs, lastPauseMs)) {
    const began = Date.now();
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof ConnectError)) throw error;
      const [failure] = error.findDetails(FailureSchema);
      // With no detail, it is the connection that failed.
      if (failure ? failure.retry !== Retry.SAME_KEY : error.code === Code.Unimplemented) throw error;
      console.error(`retrying: ${error.message}`);
      // A stream that lasted was no failed attempt.
      if (Date.now() - began > lastPauseMs) pauseMs = firstPauseMs;
      await setTimeout(Math.max(failure?.retryAfterMs ?? 0, pauseMs));
    }
  }
}
