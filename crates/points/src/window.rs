//! How many datagrams to ask for at once.

/// Several streams' answers must fit in a socket's buffer together.
const LARGEST: usize = 16;

/// For how many questions a loss counts as recent.
const AFTER_LOSS: u8 = 4;

/// Shrinks by one for each datagram that is lost and grows by two with each question, so that we
/// ask for little more than the network has just delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    size: usize,
    /// How many of the last answer's datagrams have come, of how many.
    answer: Option<(usize, usize)>,
    /// Whether any answer came to the question before the last.
    was_answered: bool,
    /// For how many more questions the last loss is recent.
    after_loss: u8,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: LARGEST, answer: None, was_answered: false, after_loss: 0 }
    }
}

impl Window {
    /// Gives up on the last answer, and says how many datagrams to ask for next.
    pub fn ask(&mut self) -> usize {
        let answer = self.answer.replace((0, 0));
        let lost = match answer {
            None => 0,
            // One silence among answers is most likely one lost question.
            Some((0, _)) if self.was_answered => 2,
            Some((0, _)) => self.size / 2 + 2,
            Some((received, of)) => of.saturating_sub(received),
        };
        self.was_answered = answer.is_some_and(|(received, _)| received > 0);
        self.after_loss = if lost > 0 { AFTER_LOSS } else { self.after_loss.saturating_sub(1) };
        self.size = (self.size + 2).saturating_sub(lost).clamp(1, LARGEST);
        self.size
    }

    pub fn has_lost_lately(&self) -> bool {
        self.after_loss > 0
    }

    pub fn halve(&mut self) {
        self.size /= 2;
    }

    /// Makes the next question one for a single datagram.
    pub fn close(&mut self) {
        *self = Self { size: 0, answer: Some((0, 0)), was_answered: false, after_loss: 0 };
    }

    /// Counts one of an answer's `of` datagrams, and says whether they have all come.
    pub fn receive(&mut self, of: usize) -> bool {
        let received = self.answer.map_or(0, |(received, _)| received) + 1;
        self.answer = Some((received, of));
        received >= of
    }
}
