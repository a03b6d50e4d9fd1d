//! TCP sockets and their options for failure detection.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Short, so that a new attempt replaces one whose SYN retransmissions have backed off.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(3500);
/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Closes a connection whose peer acknowledges nothing, or keeps its window closed, for this long.
/// A slow link keeps acknowledging.
const USER_TIMEOUT_MS: u32 = 8_000;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the time from the end of a partition to the next retransmission.
const MAX_RETRANSMISSION_TIMEOUT_MS: libc::c_int = 2_000;
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The response bytes that the kernel queues for a client beyond its window. The default, 4 MiB,
/// would let slow readers exhaust the memory that all TCP sockets share.
const MAX_UNSENT_BYTES: libc::c_int = 128 << 10;

/// Accepted sockets inherit the listener's options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let family = match address {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    if address.is_ipv6() {
        // `[::]` accepts IPv4 too, whatever `net.ipv6.bindv6only` says.
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    configure_socket(&socket)?;
    set_tcp_option(&socket, libc::TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    rustix::net::bind(&socket, &address)?;
    rustix::net::listen(&socket, LISTEN_BACKLOG)?;
    Ok(socket.into())
}

pub(crate) async fn accept_socket(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let (socket, source) = listener.accept().await?;
    limit_retransmission_timeout(&socket);
    Ok((socket, source))
}

pub(crate) fn has_pending_connection(listener: &TcpListener) -> bool {
    let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
    poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
}

pub(crate) async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    configure_socket(&socket)?;
    let socket = tokio::time::timeout(CONNECT_TIMEOUT, socket.connect(address))
        .await
        .map_err(|_| {
            let message = format!("no TCP connection within {CONNECT_TIMEOUT:?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })??;
    limit_retransmission_timeout(&socket);
    Ok(socket)
}

fn configure_socket(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_tcp_user_timeout(socket, USER_TIMEOUT_MS)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    Ok(())
}

/// An older kernel refuses the option. There the user timeout bounds the backoff, to about 4 s.
fn limit_retransmission_timeout(socket: &TcpStream) {
    set_tcp_option(socket, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MS);
}

/// For options that rustix lacks, and that a connection works without.
fn set_tcp_option(socket: &impl AsRawFd, option: libc::c_int, value: libc::c_int) {
    // SAFETY: the descriptor is open, and the pointer and length describe `value`.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            option,
            (&raw const value).cast(),
            libc::c_int::BITS / 8,
        );
    }
}
