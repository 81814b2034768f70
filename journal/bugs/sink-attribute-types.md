# Dates did not become milliseconds in the sink

**Found by:** an independent tester of the clients (a model).

**How it showed:** A `date` became days, a `timestamp` microseconds and a `timestamptz` a string. A `numeric` made its row invalid. A text that equals Debezium's placeholder was not written, and nested `readers` became wrong ones.

**Cause:** The sink discarded the schemas, which name Debezium's own types.

**Fix:** `LogicalValues` decodes them. The placeholder is a text wherever Debezium has the whole row, and the example's table refuses nested readers. A floating-point `NaN` is not fixed: the JSON converter reads it as 0 before the sink sees it.

**Test:** `DebeziumFormatsTest.logicalTypeBecomesANumber` and `SinkTaskTest.textOfAWholeRowCanEqualThePlaceholder`.

**Cost:** Stored attributes change only when their rows are published again.
