//! A network of our own, in which links can be cut without touching the machine's.

use std::{fs, io};

use nix::sched::{CloneFlags, unshare};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork, getegid, geteuid};

use super::network::{self, Network};

/// Our own network namespace, or the reason why there is none.
pub struct Sandbox {
    pub(super) network: Result<std::sync::Arc<Network>, String>,
}

impl Sandbox {
    /// Moves the calling thread, and all that it starts from now on, into an empty network.
    ///
    /// Without root this needs a user namespace, which the kernel gives only to a process with one
    /// thread: so call it first. Where it is refused, we stay on the machine's own loopback.
    pub fn enter() -> Self {
        let network = enter_namespace()
            .map_err(|error| {
                format!(
                    "no network namespace of our own ({error}): run as root, or allow \
                     unprivileged user namespaces"
                )
            })
            .and_then(|()| {
                Network::lay_out().map(Into::into).map_err(|error| {
                    format!("no TUN device or policy routing ({error}): try `modprobe tun`")
                })
            });
        Self { network }
    }

    /// Why network faults cannot be injected here, with the remedy. All other faults can.
    pub fn lacks(&self) -> Option<&str> {
        self.network.as_ref().err().map(String::as_str)
    }
}

fn enter_namespace() -> io::Result<()> {
    if unshare(CloneFlags::CLONE_NEWNET).is_ok() {
        return network::raise_loopback();
    }
    rehearse(enter_as_user)?;
    enter_as_user()
}

fn enter_as_user() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    network::raise_loopback()
}

/// Tries `step` in a child first. Some kernels grant a namespace and then no right to configure
/// it, and there is no way back out of one.
fn rehearse(step: fn() -> io::Result<()>) -> io::Result<()> {
    #[expect(unsafe_code)]
    // SAFETY: the child takes no lock but the allocator's, which libc resets, and never returns.
    let child = unsafe {
        match fork()? {
            ForkResult::Parent { child } => child,
            ForkResult::Child => {
                libc::_exit(step().err().map_or(0, |e| e.raw_os_error().unwrap_or(libc::EPERM)))
            }
        }
    };
    match waitpid(child, None)? {
        WaitStatus::Exited(_, 0) => Ok(()),
        WaitStatus::Exited(_, errno) => Err(io::Error::from_raw_os_error(errno)),
        _ => Err(io::ErrorKind::PermissionDenied.into()),
    }
}
