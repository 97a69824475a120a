# An OPC UA stop waited behind its token's reads

**Found by** a reading of the code.

**How it showed.** A token's large reads could use up its time and its room. Its stop on another connection then waited, or got `BadServerTooBusy`.

**Cause.** A token had one queue and one room for all its requests.

**Fix.** A write of up to 4 KiB has its own queue, and room for 32 beside the rest. The adapter cannot tell a stop from another write, and letting one overtake those could put it before an earlier start.

**Test.** `a_stop_has_its_turn_and_its_room_though_its_users_reads_have_taken_all`.

**Cost.** A token that floods both queues gets more of the thread. One token's writes take their turns in order, since a stop that passed a start would leave its motor running.

## On its own connection

**Found by** an independent reading.

**How it showed.** A client sent a thousand costly reads and then a write. The write lay unread in the socket for over a second, and got `BadOutOfService`.

**Cause.** A connection read nothing while a request waited for its token's turn.

**Fix.** It reads on. Requests that must wait go to a backlog, which writes pass. A token's backlogs hold up to 16 MiB, and further requests get `BadServerTooBusy`.
A task stands in the token's queue for the backlog, and keeps its place for at most a tick. Had the connection done so itself, one slow client would have held up its token's other connections.

**Test.** `a_brief_write_passes_the_reads_on_its_own_connection`.

**Cost.** Up to 48 MiB. A client that sends over 16 MiB ahead of its share is refused, where it was slowed. A read may show a write that was sent after it.

## Behind an answer

**How it showed.** A connection read nothing while it sent an answer that did not fit in the socket's buffers. So a client that was slow to take a large read could not stop anything.

**Fix.** What does not fit waits in the socket's queue, with its request's room, and the connection reads on. Meanwhile it begins only writes: other requests go to the backlog, and subscriptions skip values.

**Test.** `a_brief_write_is_made_while_its_client_is_slow_to_take_answers`.

**Cost.** Answers that hold no room, such as those of writes, may take 256 KiB of a connection. Beyond that it waits for its client, as before. And no stop can pass the bytes that its client has sent before it.
