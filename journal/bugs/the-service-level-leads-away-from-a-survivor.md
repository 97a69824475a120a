# `ServiceLevel` led clients away from a survivor

**Found** by an outside test of the clients.

**Showed.** Two copies were cut off from the gateway and from the third, which drove under a token. They had level 250, and it had 190. A write that shut the steam got `Good` at one of the two, and the valve stayed at 80%.

**Cause.** The level went by the log alone. A majority can serve, and save, while it drives nothing.

**Fix.** Each copy keeps which sections it has seen driven under its own epoch in the last second. With none, its level is 170. It cannot know of a survivor beyond a cut, so it ranks below one whether or not there is one. The second keeps a takeover from moving clients.

**Test.** `quality` in `opc_ua.py` stops the gateways and waits for 170.

**Cost.** A new level, which the standard calls degraded. Every copy has it while no gateway is driven. Adapters get the field `sees_nothing_driven`.
