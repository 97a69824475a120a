# An anonymous client's monitored items end the OPC UA adapter

**Showed.** 450,000 items on `NamespaceArray`, made without a token, took the adapter past its 800 MiB.

**Cause.** Items on the standard nodes went straight to the library, uncounted.

**Fix.** Every item is ours now, and counts by the size of its value. All anonymous sessions share room for 4,096, so they can still watch `ServiceLevel`.

**Test.** `an_anonymous_client_gets_only_a_few_items`.

**Cost.** None.
