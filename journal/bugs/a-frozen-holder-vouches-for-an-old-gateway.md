# A holder whose clock stood still lets a gateway's epoch fall

**Showed.** A holder was frozen, clock and all, while a survivor drove. The survivor died, the line's one gateway was restored from an image, and the holder woke. The gateway obeyed epoch 17 after the token's.

**Cause.** [The holder's word](an-epoch-falls-after-a-token.md), that it drove the gateway too lately for any token, rested on its clock alone.

**Fix.** The rest of a majority must second it, each from the gateway's reports and by its own clock.

If a whole majority's clocks stand still, every node sees just what it sees in a quick restart. So a gateway whose disk may be an image [no longer takes their word](an-image-can-hide-a-generation.md).

**Test.** `a_holder_whose_clock_stood_still_through_a_token_cannot_vouch_for_a_gateway`, and the `vouching` model. Also `nor_can_a_whole_majority_whose_clocks_stood_still`.

**Cost.** One more kind of answer in protocol 7. A gateway that the holder alone could hear no longer starts on that one's word.
