//! The money. guests/payments/README.md gives the rules.

use std::fmt::Write;

use serde::Serialize;
use tercet::Transaction;

/// A request that fails changes nothing.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    UnknownPath,
    WrongMethod,
    MalformedBody,
    UnknownAccount,
    UnknownPayment,
    WrongState,
    InsufficientFunds,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Authorized,
    Captured,
    Voided,
    Refunded,
}

#[derive(Clone, Copy, Serialize)]
pub struct Account {
    pub balance: u64,
    pub held: u64,
}

#[derive(Clone, Copy)]
pub struct Settings {
    pub accounts: u64,
    pub balance: u64,
    pub capacity: u64,
}

/// The ledger in one transaction.
pub struct Ledger<'a> {
    pub tx: &'a mut Transaction,
    pub settings: Settings,
}

/// The two numbers of a reply.
type Pair = Result<(u64, u64), Refusal>;

fn take(from: &mut u64, amount: u64) -> Result<u64, Refusal> {
    *from = from.checked_sub(amount).ok_or(Refusal::InsufficientFunds)?;
    Ok(amount)
}

/// Every value is numbers with commas between.
fn parse<const N: usize>(value: Vec<u8>) -> [u64; N] {
    let text = String::from_utf8(value).expect("a value is text");
    let mut words = text.split(',');
    [(); N].map(|()| words.next().and_then(|word| word.parse().ok()).expect("a number"))
}

impl Ledger<'_> {
    fn load<const N: usize>(&self, key: impl AsRef<[u8]>) -> Option<[u64; N]> {
        self.tx.get(key).map(parse)
    }

    fn save(&mut self, key: impl AsRef<[u8]>, numbers: &[u64]) {
        let mut text = String::with_capacity(64);
        numbers.iter().for_each(|number| write!(text, "{number},").expect("a string has room"));
        self.tx.put(key, &text[..text.len() - 1]);
    }

    /// Returns the settings of the first start, which may be this one.
    pub fn open(mut self) -> Settings {
        let Settings { accounts, balance, capacity } = self.settings;
        let first = self.load("settings").unwrap_or([accounts, balance, capacity]);
        self.save("settings", &first);
        Settings { accounts: first[0], balance: first[1], capacity: first[2] }
    }

    pub fn count(&mut self, key: &str) -> u64 {
        let [count] = self.load(key).unwrap_or([0]);
        self.save(key, &[count + 1]);
        count + 1
    }

    fn check(&self, number: u64) -> Result<(), Refusal> {
        (number < self.settings.accounts).then_some(()).ok_or(Refusal::UnknownAccount)
    }

    pub fn account(&self, number: u64) -> Result<Account, Refusal> {
        self.check(number)?;
        let stored = self.load(format!("account/{number}"));
        let [balance, held] = stored.unwrap_or([self.settings.balance, 0]);
        Ok(Account { balance, held })
    }

    fn save_account(&mut self, number: u64, account: Account) {
        self.save(format!("account/{number}"), &[account.balance, account.held]);
    }

    pub fn total(&self) -> u64 {
        let stored = self.tx.entries("account/", "").map(|(_, value)| parse(value));
        let (count, sum) =
            stored.fold((0, 0), |(count, sum), [balance, held]| (count + 1, sum + balance + held));
        sum + (self.settings.accounts - count) * self.settings.balance
    }

    /// Pays from an account's balance, or from what it holds. Returns both balances.
    fn pay(&mut self, from: u64, is_held: bool, to: u64, amount: u64) -> Pair {
        let (mut payer, mut payee) = (self.account(from)?, self.account(to)?);
        take(if is_held { &mut payer.held } else { &mut payer.balance }, amount)?;
        if from == to {
            payee = payer;
        }
        payee.balance += amount;
        self.save_account(from, payer);
        self.save_account(to, payee);
        Ok((if from == to { payee.balance } else { payer.balance }, payee.balance))
    }

    /// Returns both balances.
    pub fn transfer(&mut self, from: u64, to: u64, amount: u64) -> Pair {
        self.pay(from, false, to, amount)
    }

    /// Returns the payment's number, and the payer's balance.
    pub fn authorize(&mut self, payer: u64, merchant: u64, amount: u64) -> Pair {
        self.check(merchant)?;
        let mut account = self.account(payer)?;
        account.held += take(&mut account.balance, amount)?;
        self.save_account(payer, account);
        let number = self.count("payments");
        self.save(format!("payment/{number}"), &[State::Authorized as u64, payer, merchant, amount]);
        if number > self.settings.capacity {
            // The oldest makes way. If it is still authorized, it expires.
            if self.advance(number - self.settings.capacity, State::Voided).is_ok() {
                account = self.account(payer)?;
            }
            self.tx.delete(format!("payment/{}", number - self.settings.capacity));
        }
        Ok((number, account.balance))
    }

    /// Returns the balances of the payer and of the merchant.
    pub fn advance(&mut self, number: u64, next: State) -> Pair {
        let key = format!("payment/{number}");
        let [state, payer, merchant, amount] = self.load(&key).ok_or(Refusal::UnknownPayment)?;
        let (needed, from, to) = match next {
            State::Refunded => (State::Captured, merchant, payer),
            State::Captured => (State::Authorized, payer, merchant),
            _ => (State::Authorized, payer, payer),
        };
        if state != needed as u64 {
            return Err(Refusal::WrongState);
        }
        self.pay(from, needed == State::Authorized, to, amount)?;
        self.save(key, &[next as u64, payer, merchant, amount]);
        Ok((self.account(payer)?.balance, self.account(merchant)?.balance))
    }
}
