//! Every short history of writes, renewals, fits, forces, revisions and a survivor's merge, beside a plain account of
//! what each promises.

use baton_model::{Append, Renewal, Signed};

use super::*;

const LONGEST: u32 = 5;
/// The survivor's choice, whose number the second edit gives to another.
const CHOICE: i32 = 77;
const FITTED: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A client and a copy read `X` and the table of forces.
    Look,
    Write,
    WriteIfAsSeen,
    Renew(u32),
    /// By a copy that runs this revision, of the value that was seen.
    Fit(u64),
    Force,
    /// Revision 3, by the forces that were seen.
    Revise,
    /// Of a write that the survivor took before all the rest.
    Merge,
}

const STEPS: [Step; 10] = {
    use Step::*;
    [Look, Write, WriteIfAsSeen, Renew(1), Renew(2), Fit(2), Fit(4), Force, Revise, Merge]
};

/// It knows of no version.
#[derive(Default)]
struct Account {
    value: f64,
    edit: u32,
    revision: u64,
    is_revised: bool,
    is_merged_or_beaten: bool,
    since_look: Since,
}

#[derive(Default)]
struct Since {
    is_written: bool,
    is_renewed: bool,
    is_forced: bool,
}

impl Account {
    /// Says whether the step is accepted.
    fn take(&mut self, step: Step, value: f64) -> bool {
        let since = &mut self.since_look;
        match step {
            Step::Look => *since = Since::default(),
            Step::WriteIfAsSeen if since.is_written || since.is_renewed => return false,
            Step::Write | Step::WriteIfAsSeen => {
                (self.value, since.is_written, self.is_merged_or_beaten) = (value, true, true)
            }
            Step::Renew(edit) if edit > self.edit => (self.edit, since.is_renewed) = (edit, true),
            Step::Fit(revision) if revision >= self.revision => {
                self.revision = revision;
                self.value = if since.is_written { self.value } else { FITTED };
            }
            Step::Force => since.is_forced = true,
            Step::Revise if since.is_forced || self.is_revised => return false,
            Step::Revise => (self.is_revised, self.revision) = (true, self.revision.max(3)),
            Step::Merge if !self.is_merged_or_beaten && self.edit < 2 => {
                (self.value, since.is_written, self.is_merged_or_beaten) =
                    (CHOICE.into(), true, true)
            }
            Step::Renew(_) | Step::Fit(_) | Step::Merge => {}
        }
        true
    }
}

fn play(steps: &[Step]) {
    let (mut log, mut account, mut forces) = (Log::new(), Account::default(), 0);
    let first = Version::of(log.apply(write(&[(X, 0.0)], &[])).0.position);
    let (mut read, mut held, mut seen_forces) = (first, first, 0);
    for (&step, value) in steps.iter().zip((1..).map(f64::from)) {
        let before = log.state().as_read(X).version;
        let operation = match step {
            Step::Look => {
                (read, held, seen_forces) = (before, log.state().at(X).version, forces);
                write(&[], &[])
            }
            Step::Write => write(&[(X, value)], &[]),
            Step::WriteIfAsSeen => write(&[(X, value)], &[(X, read)]),
            Step::Renew(edit) => {
                let void = Vec::from_iter((edit == 2).then_some(CHOICE));
                Operation::Renew(vec![(X, Renewal { edit, void })])
            }
            Step::Fit(revision) => Operation::Fit(revision, vec![(X, held, FITTED)]),
            Step::Force => {
                forces += 1;
                let lines = vec![BookLine { number: forces, unix_ms: 0, body: Default::default() }];
                Operation::Append(Append {
                    book: Ledger::Forces.name().into(),
                    lines,
                    keep_from: None,
                })
            }
            Step::Revise => {
                let (names, values, conditions, bounds) = Default::default();
                let signed = Signed(vec![1]).into();
                let revise = Revise { number: 3, signed, names, values, conditions, bounds };
                Operation::ReviseUnlessForced(revise.into(), seen_forces)
            }
            Step::Merge => {
                let values = vec![("x".into(), CHOICE.into(), first)];
                Operation::Merge(Merge { serial: (1, 1), values })
            }
        };
        let is_accepted = log.apply(operation).0.refusal.is_none();
        assert_eq!(is_accepted, account.take(step, value), "{step:?} in {steps:?}");
        let now = log.state().as_read(X);
        assert!(now.value == account.value && now.version >= before, "{step:?} in {steps:?}");
    }
    let stored: State = postcard::from_bytes(&postcard::to_stdvec(log.state()).unwrap()).unwrap();
    let shown = |it: &State| (it.as_read(X), it.last_revision());
    assert_eq!(shown(&stored), shown(log.state()), "{steps:?}");
}

#[test]
fn every_short_history_of_renewals_fits_and_revisions_keeps_their_promises() {
    for number in 0..STEPS.len().pow(LONGEST) {
        let step = |place| STEPS[number / STEPS.len().pow(place) % STEPS.len()];
        play(&Vec::from_iter((0..LONGEST).map(step)));
    }
}
