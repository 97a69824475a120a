//! A library that a drill preloads into a node, to bend its clocks, stall or fail its disk, and
//! freeze its drive thread with a datagram in hand. The node's own code has no part in this.
//!
//! Each function here takes the place of libc's of the same name, and ends by calling it.

#![expect(unsafe_code, reason = "it stands between a program and libc")]

mod dials;

use std::ffi::{c_char, c_int, c_long, c_uint, c_void};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicPtr};
use std::time::Duration;
use std::{env, mem, ptr, thread};

use dials::{ANY_DESTINATION, CLOCKS, DIALS_VARIABLE, DISK_VARIABLE, Dials};

const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;
const PROT_READ_WRITE: c_int = 3;
const MAP_SHARED: c_int = 1;
/// Datagrams are sealed, so we know a command by its size: it carries a majority's signatures.
const SHORTEST_COMMAND: usize = 200;
const NANOS: i64 = 1_000_000_000;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn mmap(at: usize, length: usize, protect: c_int, flags: c_int, fd: c_int, from: i64) -> isize;
    safe fn __errno_location() -> *mut c_int;
}

/// The start of a `sockaddr_in`.
#[repr(C)]
struct Address {
    family_and_port: [u16; 2],
    octets: [u8; 4],
}

struct Attachment {
    dials: &'static Dials,
    disk: PathBuf,
}

static ATTACHMENT: OnceLock<Attachment> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = attach;

/// A node that ran on without its dials would pass a drill that never touched it, so this aborts.
extern "C" fn attach() {
    let variable = |name| env::var_os(name).expect("the drill sets both variables");
    let file = File::options().read(true).write(true).open(variable(DIALS_VARIABLE));
    let file = file.expect("the drill has made the dials");
    // SAFETY: the drill sized the file for `Dials`, which is all atomics, and it is never unmapped.
    let dials = unsafe {
        let at = mmap(0, size_of::<Dials>(), PROT_READ_WRITE, MAP_SHARED, file.as_raw_fd(), 0);
        assert_ne!(at, -1, "cannot map the dials");
        &*(at as *const Dials)
    };
    ATTACHMENT.get_or_init(|| Attachment { dials, disk: variable(DISK_VARIABLE).into() });
}

/// Defines a libc function, whose body can reach the real one under the name between the bars.
macro_rules! interpose {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty = |$real:ident| $body:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            static NEXT: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
            // SAFETY: the signature is libc's, and the caller has kept libc's contract.
            unsafe {
                if NEXT.load(SeqCst).is_null() {
                    let name = concat!(stringify!($name), "\0");
                    NEXT.store(dlsym(RTLD_NEXT, name.as_ptr().cast()), SeqCst);
                }
                type Real = unsafe extern "C" fn($($type),*) -> $result;
                let $real = || mem::transmute::<*mut c_void, Real>(NEXT.load(SeqCst))($($argument),*);
                $body
            }
        }
    )*};
}

interpose! {
    fn clock_gettime(clock: c_int, time: *mut [c_long; 2]) -> c_int = |real| {
        let result = real();
        if result == 0 {
            bend(clock, &mut *time);
        }
        result
    };
    fn fsync(fd: c_int) -> c_int = |real| on_disk(fd, |d| &d.sync_errno, real);
    fn fdatasync(fd: c_int) -> c_int = |real| on_disk(fd, |d| &d.sync_errno, real);
    fn write(fd: c_int, bytes: *const c_void, count: usize) -> isize =
        |real| on_disk(fd, |d| &d.write_errno, real);
    fn writev(fd: c_int, slices: *const c_void, count: c_int) -> isize =
        |real| on_disk(fd, |d| &d.write_errno, real);
    fn pwrite64(fd: c_int, bytes: *const c_void, count: usize, at: i64) -> isize =
        |real| on_disk(fd, |d| &d.write_errno, real);
    fn sendto(
        fd: c_int, bytes: *const c_void, count: usize, flags: c_int, to: *const Address, size: c_uint
    ) -> isize = |real| {
        hold(to.as_ref(), count);
        real()
    };
}

fn bend(clock: c_int, [seconds, nanos]: &mut [c_long; 2]) {
    let index = CLOCKS.iter().position(|&bent| bent == clock);
    let (Some(index), Some(attachment)) = (index, ATTACHMENT.get()) else { return };
    let true_ns = *seconds * NANOS + *nanos;
    let bent_ns = (true_ns + attachment.dials.clocks[index].get().error_at(true_ns)).max(0);
    (*seconds, *nanos) = (bent_ns / NANOS, bent_ns % NANOS);
}

/// Makes a call on `fd` wait or fail, if that lies on the node's disk and the dials say so.
fn on_disk<T: From<i8>>(fd: c_int, dial: fn(&Dials) -> &AtomicI32, real: impl Fn() -> T) -> T {
    let Some(Attachment { dials, disk }) = ATTACHMENT.get() else { return real() };
    let faulty = dials.disk_stalled.load(SeqCst) || dial(dials).load(SeqCst) != 0;
    if !faulty || !fs::read_link(format!("/proc/self/fd/{fd}")).is_ok_and(|p| p.starts_with(disk)) {
        return real();
    }
    wait_while(|| dials.disk_stalled.load(SeqCst));
    match dial(dials).load(SeqCst) {
        0 => real(),
        errno => {
            // SAFETY: libc keeps an errno for each thread, for as long as the thread lives.
            unsafe { *__errno_location() = errno };
            T::from(-1)
        }
    }
}

/// Holds the drive thread after its last look at the lease, and before its datagram leaves.
fn hold(to: Option<&Address>, bytes: usize) {
    let (Some(to), Some(Attachment { dials, .. })) = (to, ATTACHMENT.get()) else { return };
    let held = || match dials.held_destination.load(SeqCst) {
        ANY_DESTINATION => true,
        gateway => gateway == u32::from_be_bytes(to.octets) && bytes >= SHORTEST_COMMAND,
    };
    if held() && fs::read("/proc/thread-self/comm").is_ok_and(|name| name == b"drive\n") {
        dials.holding.store(true, SeqCst);
        wait_while(held);
        dials.holding.store(false, SeqCst);
    }
}

fn wait_while(condition: impl Fn() -> bool) {
    while condition() {
        thread::sleep(Duration::from_millis(2));
    }
}
