# No limit keeps a stop out

**The choice: a limit marks a request, and only the code that knows what a stop is may refuse it.**

**The problem.** A token's rate, its connections and the copy's overload were each judged before the body was read, so that a refusal was cheap. Outside tests got stops refused in three ways, with no fault at all.

| Option | Why not |
|---|---|
| Charge less for the catalog and for searches | It mends two stories. Any other debt would still refuse a stop |
| A reserve in each token's allowance, for writes | The token's own program would spend it on setpoints |
| A header that says "this is a stop" | Every existing client lacks it, and the copy would have to read the body to believe it |
| Hold the request back, and then read it | The wait counts as a standing queue, and against the client's patience |

So a write or a batch's order of up to 16 KiB is read even beyond a limit, and refused if it has no halt. Its *answer* is held back for 0.1 s, as a refusal always was. That bounds a token to ten such requests a second on each connection.
A batch with a stop in it is saved whole.

Two reads pass too, since a stop needs them: a unit's present batch, whose number an abort names, and `GET /v1/catalog?only=`, which gives the number of the word `stop`.
We first had `baton set` know that word by the ending `.CMD`. But a program may have a variable of that name, with other meanings.

**The cost.** An overloaded copy now parses the small writes that it refuses. We have not measured that.
