//! An adversary who owns the network between two nodes. Whatever is delivered was sent, and only once.

use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use baton_model::{BootId, CopyId, GatewayId, LocalTime, NodeId};
use baton_wire::{ArbiterKey, Datagram, Endpoint, Keyring, NodeKey, Plane, PublicKeys};

use crate::{Edit, case};

/// Enough for a greeting, a rotation and a restart.
const MOST_STEPS: u64 = 40;

/// Several datagrams. More would only give the cipher more to do.
const LONGEST: usize = 4096;

const NODES: [(NodeId, &str); 2] =
    [(NodeId::Copy(CopyId(0)), "a"), (NodeId::Gateway(GatewayId(0)), "g")];

/// Each end's keys, at each step of a rotation.
static KEYS: LazyLock<[[Keyring; 4]; 2]> = LazyLock::new(|| {
    let secret = |end: usize, edition: u8| NodeKey::from_seed([2 * edition + end as u8; 32]);
    let public = |edition: u8| {
        let nodes = [0, 1].map(|end| (NODES[end].1.to_owned(), secret(end, edition).public()));
        let first = PublicKeys::first(ArbiterKey::from_seed([9; 32]).public(), nodes.into());
        PublicKeys { edition: edition.into(), ..first }
    };
    [0, 1].map(|end| {
        [(0, None), (0, Some(1)), (1, Some(0)), (1, None)].map(|(used, also)| {
            let public = PublicKeys { also: also.map(|also| public(also).into()), ..public(used) };
            Keyring::new(NODES[end].0, vec![secret(end, 0), secret(end, 1)], NODES, &public)
                .unwrap()
        })
    })
});

#[derive(Arbitrary, Debug)]
enum Step {
    Send {
        end: bool,
        length: u16,
    },
    /// Counts back from the newest datagram.
    Deliver {
        back: u8,
        reflected: bool,
        edits: Vec<Edit>,
    },
    Restart {
        end: bool,
        fingerprint: bool,
    },
    Rotate {
        end: bool,
        step: u8,
    },
    Wait,
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let Some(steps) = case::<Vec<Step>>(bytes) else { return };
    let start = |end: usize, fingerprint, boot| {
        Endpoint::new(&KEYS[end][0], Plane::Lease, fingerprint, BootId(boot))
    };
    let (mut ends, mut now) = ([start(0, 0, 0), start(1, 0, 0)], LocalTime::default());
    let (mut wiretap, mut undelivered) = (Vec::<Datagram>::new(), Vec::new());
    for (number, step) in (1..=MOST_STEPS).zip(steps) {
        match step {
            Step::Send { end, length } => {
                let (end, message) =
                    (usize::from(end), (number, "m".repeat(usize::from(length) % LONGEST)));
                if ends[end].send(now, NODES[1 - end].0, &message).is_ok() {
                    undelivered.push((NODES[end].0, message));
                }
            }
            Step::Deliver { back, reflected, edits } => {
                let Some(mut datagram) = wiretap.iter().nth_back(back.into()).cloned() else {
                    continue;
                };
                for edit in edits.iter() {
                    edit.apply(&mut datagram.bytes);
                }
                let end = usize::from((datagram.to == NODES[1].0) != reflected);
                if let Ok(Some(received)) =
                    ends[end].receive(now, baton_model::Network::First, &mut datagram.bytes)
                {
                    let sent = undelivered.iter().position(|sent| *sent == received);
                    undelivered.remove(sent.expect("delivered twice, or never sent"));
                }
            }
            Step::Restart { end, fingerprint } => {
                ends[usize::from(end)] = start(end.into(), fingerprint.into(), number);
            }
            Step::Rotate { end, step } => {
                ends[usize::from(end)].handle_keys(&KEYS[usize::from(end)][usize::from(step % 4)]);
            }
            Step::Wait => {
                now = now + Duration::from_millis(500);
                for end in ends.iter_mut() {
                    end.handle_timeout(now);
                }
            }
        }
        wiretap.extend(ends.iter_mut().flat_map(|end| std::iter::from_fn(|| end.poll_datagram())));
    }
}
