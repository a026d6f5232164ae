//! A slow network between a client and one server.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

/// Passes on connections to `target`, each after the first delay, and each request in them after the second.
pub fn slow_way(listener: TcpListener, target: String, [to_connect, to_send]: [Duration; 2]) {
    let pass = move |near: TcpStream| {
        thread::sleep(to_connect);
        let (far, mut bytes) = (TcpStream::connect(&target)?, [0; 4096]);
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &far, &mut &near));
            while let Ok(count @ 1..) = (&near).read(&mut bytes) {
                thread::sleep(to_send);
                (&far).write_all(&bytes[..count])?;
            }
            far.shutdown(std::net::Shutdown::Both)
        })
    };
    thread::spawn(move || {
        thread::scope(|scope| {
            listener.incoming().flatten().for_each(|near| drop(scope.spawn(|| pass(near))))
        })
    });
}
