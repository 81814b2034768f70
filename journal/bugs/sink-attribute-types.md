# Dates did not become milliseconds in the sink

**Found by:** an independent tester of the clients (a model).

**How it showed:** A `date` became days, a `timestamp` microseconds and a `timestamptz` a string. A `numeric` made its row invalid. A text that equals Debezium's placeholder was not written, and nested `readers` became wrong ones.

**Cause:** The sink discarded the schemas, which name Debezium's own types.

**Fix:** `LogicalValues` decodes them. The placeholder is a text wherever Debezium has the whole row, and the example's table refuses nested readers. Kafka's JSON converter reads `NaN` and the infinities as 0, so the example gives the sink `ExactJsonConverter`. Such a row is then invalid, like any without a JSON form.

**Test:** `DebeziumFormatsTest.logicalTypeBecomesANumber` and `notANumberDoesNotBecomeZero`, and `SinkTaskTest.textOfAWholeRowCanEqualThePlaceholder`.

**Cost:** Stored attributes change only when their rows are published again. The converter parses a record twice if it has a floating-point zero.
