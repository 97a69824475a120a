# An unsaved raising of an alarm is forgotten

**Found by** a review of the design.

**How it showed.** An acknowledged alarm cleared and was raised again while nothing could be saved. After a blackout that rebooted its gateway's machine, it showed as acknowledged.

**Cause.** Only control's state and the gateway's unsynced log knew of the second raising.

**Fix.** The holder's disk now [keeps what it could not save](../decisions/an-alarm-is-numbered-when-it-is-saved.md). The write that enters a raising also takes back an acknowledgement that was saved before it.

The other way is to ask for every acknowledgement again after such a start. [That was once so](../decisions/control-follows-the-log.md#an-acknowledgement-when-everything-is-lost), and it takes back saved writes in every real blackout. So a limit remains, where no disk has had the raising: the holder's is lost too, or the power fails within about half a second of the alarm's clearing, or a tenth of its raising.

**Test.** `every_alarm_is_entered::an_acknowledgement_outlasts_a_blackout_unless_its_alarm_was_raised_again_unsaved`.

**Cost.** The journal then has that raising twice: when it came, and when it is shown again.
