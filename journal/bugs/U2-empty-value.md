# U2: an empty value was taken for no value

**Status:** fixed.

**How it showed.** Requests with `coupon=""` failed. The link to their traces found `coupon=VIP`. By value said that 10% failed, and Attributes 31%.

**Cause.** The empty string stood for three things: a value, "any value" in a search, and "no such key" in By value's rows.

**Fix.** Each has its own form. A search asks for the empty value with `empty=1`, and By value has a row "(empty)" beside "(none)". Every page shows such a value as "(empty)", and one of only spaces in quotes.
A dimension still takes an empty value for none, since rows are stored so.

**Options.** `value=` in the URL cannot serve, since the search form and old links send it for "any". `value=""` would hide a value of two quotation marks.

**Tests.** `TestAnEmptyValueIsAValue`, and in a browser `TestAnEmptyValueLeadsToItsOwnTraces`. On 732badbd, each fails.
