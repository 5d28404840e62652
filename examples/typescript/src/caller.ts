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

let attempts = 0;
try {
  const { outcome } = await persist(() => (attempts++, gateway.call({ call, wait: true })));
  console.log(JSON.stringify(toJson(OutcomeSchema, outcome!)));
} catch (error) {
  // A refusal answers one attempt. An earlier one may yet save the call, unless its key is barred.
  if (attempts > 1) {
    const { call: status } = await persist(() => gateway.withdraw({ service: call.from, key }));
    if (status?.stage !== Stage.WITHDRAWN) throw new Error(`a call is saved under ${key}; look it up`, { cause: error });
  }
  throw error;
}
