// Declares a shipment to customs and prints the outcome.
import { fromJson, toJson } from "@bufbuild/protobuf";
import { ValueSchema } from "@bufbuild/protobuf/wkt";
import { connect, persist } from "./gateway.js";
import { OutcomeSchema } from "./gen/ferry/v1/gateway_pb.js";
import { Stage } from "./gen/ferry/v1/status_pb.js";

if (process.argv.length !== 7) {
  console.error("usage: caller.js ADDRESS CERTIFICATE TOKEN SHIPMENT TONNES");
  process.exit(2);
}
const [address, certificate, token, shipment, tonnes] = process.argv.slice(2);
const gateway = connect(address, certificate, token);

// The key comes from the shipment, so running this twice declares it once.
const key = `declare-${shipment}`;
const call = { from: "echo", to: "customs/clearance", key, json: fromJson(ValueSchema, { shipment, tonnes: Number(tonnes) }) };

try {
  const { outcome } = await persist(() => gateway.call({ call, wait: true }));
  console.log(JSON.stringify(toJson(OutcomeSchema, outcome!)));
} catch (error) {
  // A refusal answers one attempt. An earlier one, or an earlier run's, may have saved the call or may yet do so,
  // unless its key is barred.
  const withdrawn = await persist(() => gateway.withdraw({ service: call.from, key })).catch(() => undefined);
  if (withdrawn?.call?.stage === Stage.WITHDRAWN) throw error;
  throw new Error(`${key} may have a call: look it up, and do not send it under a new key`, { cause: error });
}
