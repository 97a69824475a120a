# The console rounded values away

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as pH 4.79 shown as 5, a REAL of 0.4 as 0 on an axis of ±4e28, and the span "-32770 to 32770".

**Cause.** Decimals and scales came from the span alone, and a program's variable has only its type's. Seven other places rounded in their own ways.

**Fix.** `number` in `format.js` makes all digits. A span wider than 10,000 is no scale, as in the history. A written value is never rounded to its span.

**Test.** `a_number_keeps_its_digits_whatever_its_span`.
