//! The copy's clock, as its answers show it. There is no I/O here.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct CopyClock {
    /// When it read zero, at the latest.
    origin: Option<Instant>,
}

impl CopyClock {
    /// The copy gave this reading at some time between the two. A slow answer spoils nothing that
    /// quicker ones have shown, as long as it agrees with them.
    pub fn hear(&mut self, reading: Duration, asked: Instant, answered: Instant) {
        let [earliest, latest] = [asked, answered].map(|moment| moment.checked_sub(reading));
        if !(earliest..=latest).contains(&self.origin) {
            self.origin = latest;
        }
    }

    pub fn at(&self, moment: Instant) -> Option<Duration> {
        self.origin.map(|origin| moment.saturating_duration_since(origin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_goes_by_the_quickest_answer_until_the_copy_restarts() {
        let (mut clock, start, ms) = (CopyClock::default(), Instant::now(), Duration::from_millis);
        let mut hear = |reading, asked, answered| {
            clock.hear(ms(reading), start + ms(asked), start + ms(answered));
            clock.at(start + ms(5000)).unwrap().as_millis()
        };
        assert_eq!(hear(100, 90, 400), 4700);
        assert_eq!(hear(600, 599, 601), 4999);
        assert_eq!(hear(800, 800, 1700), 4999);
        assert_eq!(hear(10, 3000, 3010), 2000);
    }
}
