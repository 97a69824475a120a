# A watcher that changes copies keeps an old value as good

**Showed.** `baton watch` showed 90, and its copy died. The next copy lagged, and first gave 10, which was rightly dropped. The point was then written back to 10, and the watch showed 90, `good`, for ever.
It also stayed for ever, silently, on a copy that was cut off and behind.

**Cause.** A copy sends what differs from what it last sent, and does not know that this was dropped. The command left a copy only for a stale reading that it had shown.

**Fix.** While any point's last reading was dropped, the command opens the watch again each second. The value that it shows turns `stale` if the dropped reading was not good, or the point has been behind for a second.
[The API's guide](../../docs/api.md#post-v1watch) tells other clients to open it again too.

**Test.** Those in `commands/watching.rs`.

**Cost.** After a change of copies, the watch may be opened once more, and such a return is shown up to two seconds late.

**Tried.** On paper, to have the copy send every new version of a written point. That leaves measured points and the cut-off copy, and gives every subscriber events in which nothing has changed.
