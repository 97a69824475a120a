//! The allocator, as a program's own, under random work.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use baton_os::memory::{Allocator, on_own_pages, release_free_pages};
use fastrand::Rng;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[repr(align(256))]
struct Aligned(u8);

/// Every byte of a block is its mark.
struct Block(u8, Vec<u8>);

impl Drop for Block {
    fn drop(&mut self) {
        assert!(self.1.iter().all(|&it| it == self.0), "a block was overwritten or given back");
    }
}

/// Makes blocks, grows and shrinks some, and frees some here and some on another thread.
fn churn(rng: &mut Rng, kept: &mut Vec<Block>, away: &SyncSender<Block>) {
    for _ in 0..20_000 {
        let (mark, size) = (rng.u8(..4), 1 << rng.u8(..13));
        kept.push(Block(mark, vec![mark; rng.usize(1..=size)]));
        let mut any = kept.swap_remove(rng.usize(..kept.len()));
        match rng.u8(..8) {
            0 => away.send(any).unwrap(),
            1 | 2 => {
                any.1.resize(rng.usize(1..3_000), any.0);
                any.1.shrink_to_fit();
                kept.push(any);
            }
            3 => {
                let aligned = std::hint::black_box(Box::new(Aligned(mark)));
                assert_eq!((std::ptr::from_ref(&*aligned).addr() % 256, aligned.0), (0, mark));
            }
            _ => {}
        }
    }
}

/// The pages are the whole process's, so this is one test.
#[test]
fn blocks_keep_their_bytes_and_lie_together_whoever_frees_them_and_however_many_there_are() {
    let pages_of = |blocks: &[Box<u64>]| {
        let pages = blocks.iter().map(|it| std::ptr::from_ref(&**it).addr() / 4096);
        std::collections::BTreeSet::from_iter(pages).len()
    };
    let mut holes = Vec::from_iter((0..100_000).map(Box::new));
    holes.retain(|it| **it % 100 != 0);
    assert!(pages_of(&on_own_pages(|| Vec::from_iter((0..1_000).map(Box::new)))) <= 10);

    let (away, arriving) = sync_channel::<Block>(64);
    let other = thread::spawn(move || {
        for (count, block) in arriving.into_iter().enumerate() {
            drop(block);
            if count % 500 == 0 {
                release_free_pages();
            }
        }
    });
    let (rng, mut kept) = (&mut Rng::with_seed(1), Vec::new());
    for round in 0..12 {
        match round % 3 {
            0 => churn(rng, &mut kept, &away),
            1 => on_own_pages(|| churn(rng, &mut kept, &away)),
            _ => on_own_pages(|| on_own_pages(|| churn(rng, &mut kept, &away))),
        }
    }
    drop(away);
    other.join().unwrap();

    let more_than_fit =
        on_own_pages(|| Vec::from_iter((0..40_000).map(|_| Block(7, vec![7; 2_000]))));
    drop((more_than_fit, kept));
}
