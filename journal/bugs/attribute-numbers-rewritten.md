# Backups rounded numbers and changed their notation

**Found by:** independent testers of the clients and of the operator's tools (models).

**How it showed:** A backup through the TypeScript client restored 1234567890123456789 as 1234567890123456800. `get` printed
1.000000000000000001 as 1.0. `export` wrote `1e5` as `1E+5`, so attributes at the size limit could not be restored.

**Cause:** The clients parsed numbers as doubles or `BigDecimal`, and printed those.

**Fix:** Both clients keep the literal where their number types cannot. Records and all commands keep the notation. Documents and
hits keep their earlier types unless the value would be rounded, so that existing programs work. TypeScript's literal is a plain
object, because a backup passes through `JSON.stringify`, which a class or a `BigInt` would not survive.

**Test:** `StoredValuesTest.numbersStayAsWritten`, and the test of numbers in `client.test.ts`.

**Cost:** A program gets a `BigDecimal` or a `NumberLiteral` where it got a rounded number. TypeScript scans each response once
more.
