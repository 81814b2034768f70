// JSON with exact numbers in attributes and filters. Node.js 20 has no access to a number's source text, and no JSON.rawJSON.

const STRING = String.raw`"(?:[^"\\]|\\.)*"`;
const NUMBER = String.raw`-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?`;
// A quote inside a string is escaped, so neither of these two can match in a user's text.
const ATTRIBUTES_FIELD = new RegExp(String.raw`"attributes"\s*:\s*\{(?:${STRING}|[^"}])*\}`, "g");
const ENCODED_LITERAL = new RegExp(String.raw`\{"number_literal":"(${NUMBER})"\}`, "g");
const STRING_OR_NUMBER = new RegExp(`${STRING}|${NUMBER}`, "g");

/** An attribute becomes a NumberLiteral if a `number` would round it, or with `keepsNotation` print it differently. */
export function decodeJson<T>(text: string, keepsNotation = false): T {
  const normalizeNumber = keepsNotation ? String : extractSignificantDigits;
  const quoteIfInexact = (token: string) =>
    token.startsWith('"') || normalizeNumber(token) === normalizeNumber(String(Number(token)))
      ? token
      : `{"number_literal":"${token}"}`;
  return JSON.parse(text.replace(ATTRIBUTES_FIELD, (field) => field.replace(STRING_OR_NUMBER, quoteIfInexact)));
}

/**
 * Encodes a request or an operation, with each NumberLiteral among its attributes and conditions as a number. Throws a RangeError
 * for NaN and the infinities, which JSON.stringify would make null, so that the gateway would drop the attribute.
 */
export function encodeJson(fields: object): string {
  requireFiniteNumbers(fields, "");
  // Value by value, because an attribute can itself have the name "number_literal".
  return encodeObject(fields, (value, name) =>
    (name === "attributes" || name === "filter") && JSON.stringify(value)?.includes('{"number_literal":')
      ? encodeObject(value as object, (entry) => JSON.stringify(entry)?.replace(ENCODED_LITERAL, "$1"))
      : JSON.stringify(value),
  );
}

function requireFiniteNumbers(value: unknown, name: string): void {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw new RangeError(`the number ${value} in the field ${JSON.stringify(name)} is not finite`);
  }
  if (typeof value !== "object" || value === null) return;
  for (const [key, member] of Object.entries(value)) requireFiniteNumbers(member, Array.isArray(value) ? name : key);
}

function encodeObject(fields: object, encodeValue: (value: unknown, name: string) => string | undefined): string {
  const members = Object.entries(fields).flatMap(([name, value]) => {
    const json = encodeValue(value, name);
    return json === undefined ? [] : `${JSON.stringify(name)}:${json}`;
  });
  return `{${members.join(",")}}`;
}

function extractSignificantDigits(literal: string): string {
  return literal.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
}
