// Generates console/src/schemas.d.ts, the types of the HTTP API's JSON, from docs/openapi.json.

import { compile } from "json-schema-to-typescript";
import { readFileSync, writeFileSync } from "node:fs";

// The generator knows tuples only by their older keyword, and makes a second type of a reference that has a description.
function forGenerator(_key: string, value: Record<string, unknown> | null): unknown {
  if (value?.prefixItems) return { ...value, items: value.prefixItems };
  return value?.$ref ? { $ref: value.$ref } : value;
}

const text = readFileSync(new URL("../../docs/openapi.json", import.meta.url), "utf8");
const { components } = JSON.parse(
  text.replaceAll("#/components/schemas/", "#/$defs/"),
  forGenerator,
);
const options = { unreachableDefinitions: true, additionalProperties: false, maxItems: -1 };
const types = await compile({ type: "object", $defs: components.schemas }, "Schemas", options);
writeFileSync(new URL("src/schemas.d.ts", import.meta.url), types);
