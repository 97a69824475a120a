# An adapter says that all is well while its clients get nothing

| Showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a broker with a limit of 128 KiB, hosts got data and no birth | MQTT 3.1.1 cannot refuse a message | The adapter subscribes to its own births, and reports one that has not begun to come back 5 s after the broker had it | `a_birth_that_the_broker_drops_or_hangs_up_on_is_trouble_until_one_gets_through` |
| Data went on for up to 2 s after a request for a birth | Births are 2 s apart, and data did not wait | It waits | `no_data_comes_between_a_request_for_a_birth_and_that_birth` |
| A broker's certificate from `openssl req -x509` gave `CaUsedAsEndEntity` | Such a certificate calls itself an authority | One that is byte for byte in the trusted file needs only its dates. Other refusals are put in words | `a_self_signed_broker_is_trusted_only_by_its_very_certificate` |
| An OPC UA certificate that had expired was served | Nothing looked at its dates | They are looked at every second, as are those of a copy's own | `a_server_certificate_that_is_out_of_date_is_reported`, `a_copys_expired_certificate_is_named_by_the_copy_and_by_the_commands` |
| `FindServers` named one copy | An adapter knew only its own address | Its copy tells it all | `find_servers_names_every_copy` |

**Not taken.** A birth at QoS 1: Sparkplug asks for QoS 0, and an acknowledgement does not say that a message was passed on. Ending the session when no birth comes back: that would stop a line whose broker lets it publish but not read.
Replacing an expired certificate: the clock may be what is wrong, and every client would then have to trust a new one. Checking a pinned certificate's name: it adds nothing to the pin, and the usual command gives it no alternative name.

**Cost.** Each birth crosses the link twice, 2.7 MB for 50,000 points. It is skipped as it arrives, and not kept. A broker that silently denies the subscription looks like one that drops the birth, so the message gives both remedies.
