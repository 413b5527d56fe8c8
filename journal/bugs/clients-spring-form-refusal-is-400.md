# A refusal while Spring bound a form became a 400

**Found** beside [the same fault in a converter](clients-spring-converter-refusal-is-400.md).

**How it showed.** A form's field was looked up during a stall, and the device got 400 with no hint.

**Cause.** Spring collects the failures of a form, and names none as its exception's cause.

**Fix.** The filter asks such an exception for its errors and their sources, through Spring's public methods. It does so by reflection, to need no Spring.
Guessing from the errand, [as for Jersey](api-jersey-async-refusal-becomes-500.md), would have turned real 400s into refusals.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-in-form`, which failed before. The script holds on Tomcat and Jetty.

**Cost.** The filter knows two of Spring's method names. The script shows it if they change.
