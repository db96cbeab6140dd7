//! A blocking Rust server that knows nothing of Tercet.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::wasi::io::FromRawFd;

fn serve(stream: &TcpStream, count: &mut u64) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        if head.is_empty() {
            return Ok(());
        }
        let header = |name| head.iter().find_map(|line| line.strip_prefix(name)).unwrap_or("");
        let mut body = vec![0; header("Content-Length: ").parse().unwrap_or(0)];
        reader.read_exact(&mut body)?;

        let request = head[0].trim_end_matches(" HTTP/1.1");
        if !request.contains(" /echo") {
            *count += 1;
            assert!(!request.ends_with(" /crash"));
            body = count.to_string().into();
        }
        let writer = reader.get_mut();
        write!(writer, "HTTP/1.1 200 OK\r\nX-Seen: {request} {}\r\n", header("X-Sent: "))?;
        write!(writer, "Content-Length: {}\r\n\r\n", body.len())?;
        writer.write_all(&body)?;
    }
}

fn main() -> io::Result<()> {
    let descriptor = std::env::var("LISTEN_FD").unwrap().parse().unwrap();
    let mut count = 0;
    for stream in unsafe { TcpListener::from_raw_fd(descriptor) }.incoming() {
        serve(&stream?, &mut count)?;
    }
    Ok(())
}
