//! The routes of test_orphans.py.

use std::time::{Duration, Instant, SystemTime};

use tercet::{Request, Response, StoreError, Transaction, Webhook};

/// It says so if it is dropped unmade.
struct Charge(Option<String>);

impl Charge {
    async fn make(mut self) {
        let request = Request::new("POST", std::env::var("BANK").unwrap(), self.0.take().unwrap());
        let _ = tercet::fetch(&request, Duration::from_secs(30)).await;
    }

    fn leave_to_a_timer(mut self) {
        let name = self.0.take().unwrap();
        tercet::transact(|tx| {
            tx.set_timer(&format!("retry {name}"), SystemTime::now(), &name);
            Ok::<_, StoreError>(())
        })
        .unwrap();
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.iter().for_each(|name| println!("refused {name};"));
    }
}

fn write(key: &str) {
    tercet::transact(|tx| {
        tx.put(key, "new");
        Ok::<_, StoreError>(())
    })
    .unwrap();
}

fn begin(tx: &mut Transaction, name: &str) -> Result<(), StoreError> {
    let charge = Charge(Some(name.into()));
    if name.contains("job") {
        tercet::spawn_job(charge.make());
    } else if name.contains("retry") {
        tercet::spawn(async { charge.leave_to_a_timer() });
    } else {
        tercet::spawn(charge.make());
    }
    tx.put("charging", "");
    if name.ends_with("fails") {
        tx.send_webhook(&Webhook { url: "no URL".into(), ..Default::default() });
    }
    if name.ends_with("aborts") {
        return Err(StoreError::Full);
    }
    Ok(())
}

fn visit(tx: &mut Transaction, key: &[u8], _: &[u8]) -> bool {
    if key.starts_with(b"row/a") {
        tercet::spawn(async { write("row/c") });
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(1) {}
        return true;
    }
    tercet::spawn(Charge(String::from_utf8(key.into()).ok()).make());
    if key == b"row/c" {
        tx.delete(key);
    }
    true
}

async fn serve(request: Request) -> Response {
    let name = String::from_utf8(request.body.clone()).unwrap();
    if name == "scan" {
        // The scan reads this many keys at a time, and looks at the clock only then.
        let rows = (0..16).map(|number| format!("row/a{number}"));
        rows.chain(["row/b".into(), "row/c".into()]).for_each(|row| write(&row));
        tercet::scan("row/", "", visit).await.unwrap();
    } else if name.starts_with("timer") {
        tercet::transact(|tx| {
            tx.set_timer(&name, SystemTime::now(), "");
            Ok::<_, StoreError>(())
        })
        .unwrap();
    } else if tercet::transact(|tx| begin(tx, &name)).is_err() {
        Charge(Some(format!("after {name}"))).make().await;
    }
    Response::new(200, "")
}

fn main() {
    tercet::on_timer(|tx, timer| {
        if timer.payload.is_empty() {
            return begin(tx, &timer.name);
        }
        tercet::spawn(Charge(String::from_utf8(timer.payload.clone()).ok()).make());
        Ok(())
    });
    tercet::serve(serve);
}
