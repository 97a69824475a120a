//! How many datagrams to ask for at once.

/// Several streams' answers must fit in a socket's buffer together.
const LARGEST: usize = 16;

/// Shrinks by one for each datagram that is lost and grows by two with each question, so that we
/// ask for little more than the network has just delivered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    size: usize,
    /// How many of the last answer's datagrams have come, of how many.
    answer: Option<(usize, usize)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: LARGEST, answer: None }
    }
}

impl Window {
    /// Gives up on the last answer, and says how many datagrams to ask for next.
    pub fn ask(&mut self) -> usize {
        let lost = match self.answer.replace((0, 0)) {
            None => 0,
            Some((0, _)) => self.size / 2 + 2,
            Some((received, of)) => of.saturating_sub(received),
        };
        self.size = (self.size + 2).saturating_sub(lost).clamp(1, LARGEST);
        self.size
    }

    pub fn halve(&mut self) {
        self.size /= 2;
    }

    /// Makes the next question one for a single datagram.
    pub fn close(&mut self) {
        *self = Self { size: 0, answer: Some((0, 0)) };
    }

    /// Counts one of an answer's `of` datagrams, and says whether they have all come.
    pub fn receive(&mut self, of: usize) -> bool {
        let received = self.answer.map_or(0, |(received, _)| received) + 1;
        self.answer = Some((received, of));
        received >= of
    }
}
