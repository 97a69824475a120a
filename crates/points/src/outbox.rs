//! Gathers what a node has to say into few messages, each for one life of its recipient.

use std::collections::VecDeque;

use baton_model::{BootId, CopyId, Line, LocalTime, NodeId, RevisionId, Roster};
use baton_wire::Spacer;
use serde::Serialize;

use crate::message::{Kind, Message, Part};

/// What the parts of one message may take if it is to fit in one datagram.
pub(crate) const ROUTINE_BYTES: usize = 1_060;

/// After this many datagrams in a row have been quiet, the recipient is woken, lest its buffer fill.
const MOST_QUIET: usize = 24;

/// After a stall, of a thread or of its disk, a question's repeats are all answered at once. So a part is
/// left out if it is among the last so many that wait.
const MOST_COMPARED: usize = 128;

pub(crate) fn size_of_encoded(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("our types encode")
}

/// Takes items from the front while they fit in `bytes`, and always at least one.
pub(crate) fn take_fitting<T: Serialize>(items: &mut VecDeque<T>, bytes: usize) -> Vec<T> {
    if items.len() == 1 {
        return items.drain(..).collect();
    }
    let mut total = 0;
    let fitting = items.iter().take_while(|item| {
        total += size_of_encoded(item);
        total <= bytes
    });
    let count = fitting.count().max(1).min(items.len());
    items.drain(..count).collect()
}

#[derive(Clone, Debug)]
struct Mailbox {
    node: NodeId,
    boot: Option<BootId>,
    parts: VecDeque<Part>,
    is_urgent: bool,
    /// Roughly how many datagrams have gone since it was last woken, or heard.
    unread: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Outbox {
    boot: BootId,
    revision: RevisionId,
    /// For every seat that a copy can have, and then the gateways'.
    mailboxes: Vec<Mailbox>,
    spacer: Spacer<(NodeId, Vec<Kind>), (NodeId, Message)>,
}

impl Outbox {
    pub fn new(line: &Line, boot: BootId) -> Self {
        let mut outbox = Self {
            boot,
            revision: line.revision,
            mailboxes: Vec::new(),
            spacer: Spacer::default(),
        };
        outbox.revise(line);
        outbox
    }

    /// Notes which life of a node has spoken, and says whether it is not the one that spoke last.
    /// Answers meant for that one are dropped.
    pub fn meet(&mut self, node: NodeId, boot: BootId) -> bool {
        let at = self.index(node);
        let mailbox = &mut self.mailboxes[at];
        // It reads its sockets whenever it is awake.
        mailbox.unread = 0;
        let is_new = mailbox.boot.replace(boot) != Some(boot);
        if is_new {
            mailbox.parts.clear();
        }
        is_new
    }

    pub fn revise(&mut self, line: &Line) {
        self.revision = line.revision;
        let copies = (0..Roster::MOST_COPIES as u8).map(|it| CopyId(it).into());
        let nodes = copies
            .chain(line.roster().gateway_seats().map(NodeId::from))
            .skip(self.mailboxes.len());
        self.mailboxes.extend(nodes.map(|node| Mailbox {
            node,
            boot: None,
            parts: VecDeque::new(),
            is_urgent: false,
            unread: 0,
        }));
        for it in self.mailboxes.iter_mut() {
            it.parts.retain(|part| !part.has_ids());
        }
    }

    pub fn has_met(&self, node: impl Into<NodeId>) -> bool {
        self.mailboxes[self.index(node.into())].boot.is_some()
    }

    /// Queues a part for a node, unless it is unmet and so would not act on it.
    pub fn send(&mut self, node: impl Into<NodeId> + Copy, part: Part) {
        if self.has_met(node) {
            self.greet(node, part);
        }
    }

    /// Like [`Self::send`], for a part that is not worth waking the node.
    pub fn post(&mut self, node: impl Into<NodeId>, part: Part) {
        let at = self.index(node.into());
        let mailbox = &mut self.mailboxes[at];
        if mailbox.boot.is_some() {
            mailbox.parts.push_back(part);
        }
    }

    /// Queues a part for a node, met or not.
    pub fn greet(&mut self, node: impl Into<NodeId>, part: Part) {
        let at = self.index(node.into());
        let Mailbox { parts, is_urgent, .. } = &mut self.mailboxes[at];
        if !parts.iter().rev().take(MOST_COMPARED).any(|queued| *queued == part) {
            parts.push_back(part);
        }
        *is_urgent = true;
    }

    /// A message of one part, for another thread to send.
    pub fn address(&self, node: NodeId, part: Part) -> Message {
        Message {
            from: self.boot,
            to: self.mailboxes[self.index(node)].boot,
            revision: self.revision,
            parts: vec![part],
            is_quiet: false,
        }
    }

    /// The next message. Where the network `is_narrow`, a pile of answers is thinned out.
    pub fn poll(&mut self, now: LocalTime, is_narrow: bool) -> Option<(NodeId, Message)> {
        while let Some((to, message)) = self.gather() {
            let due = match is_narrow.then(|| message.kind_of_answer()).flatten() {
                Some(kind) => self.spacer.offer(now, (to, kind), (to, message)),
                None => Some((to, message)),
            };
            if due.is_some() {
                return due;
            }
        }
        self.spacer.poll(now)
    }

    /// When an answer that waits has its turn.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.spacer.deadline()
    }

    fn gather(&mut self) -> Option<(NodeId, Message)> {
        let mailbox = self.mailboxes.iter_mut().find(|mailbox| !mailbox.parts.is_empty())?;
        let parts = take_fitting(&mut mailbox.parts, ROUTINE_BYTES);
        let is_quiet = !mailbox.is_urgent && {
            mailbox.unread += size_of_encoded(&parts).div_ceil(ROUTINE_BYTES);
            mailbox.unread <= MOST_QUIET
        };
        mailbox.unread = if is_quiet { mailbox.unread } else { 0 };
        mailbox.is_urgent &= !mailbox.parts.is_empty();
        Some((
            mailbox.node,
            Message { from: self.boot, to: mailbox.boot, revision: self.revision, parts, is_quiet },
        ))
    }

    fn index(&self, node: NodeId) -> usize {
        match node {
            NodeId::Copy(copy) => copy.index(),
            NodeId::Gateway(gateway) => Roster::MOST_COPIES + gateway.index(),
        }
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::stream::Mark;

    #[test]
    fn repeats_that_are_read_together_get_one_answer() {
        let mut outbox = Outbox::new(&baton_model::example(3), BootId(1));
        let answer = |stream| Part::Newest { stream, mark: Mark::default() };
        for round in [1, 2, 1, 2] {
            outbox.greet(CopyId(1), answer(round));
        }
        let (_, message) = outbox.gather().unwrap();
        assert_eq!(message.parts, [answer(1), answer(2)]);
    }
}
