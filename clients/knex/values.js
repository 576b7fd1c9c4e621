// Converts between the value types of better-sqlite3 and those of @libsql/client.

/**
 * @param {unknown} value
 * @returns {import("@libsql/client").InValue}
 */
function convertBinding(value) {
  if (value instanceof Date || typeof value === "boolean") {
    value = Number(value);
  }
  if (value === null || value === undefined || Number.isNaN(value)) {
    return null;
  }
  if (value === Infinity || value === -Infinity) {
    throw new RangeError(`cannot bind ${value}, as JSON has no infinite number`);
  }
  if (typeof value === "bigint" && BigInt.asIntN(64, value) !== value) {
    throw new RangeError(`the binding ${value} exceeds SQLite's 64-bit INTEGER`);
  }
  if (
    typeof value === "number" ||
    typeof value === "bigint" ||
    typeof value === "string" ||
    value instanceof Uint8Array
  ) {
    return value;
  }
  throw new TypeError(`cannot bind a value of type ${Object.prototype.toString.call(value)}`);
}

/**
 * An integer stays a bigint if `safeIntegers` is set, or if a number would be rounded.
 * @param {import("@libsql/client").Value} value
 * @param {boolean} safeIntegers
 * @returns {unknown}
 */
function convertResultValue(value, safeIntegers) {
  if (typeof value === "bigint" && !safeIntegers && Number.isSafeInteger(Number(value))) {
    return Number(value);
  }
  return value instanceof ArrayBuffer ? Buffer.from(value) : value;
}

module.exports = { convertBinding, convertResultValue };
