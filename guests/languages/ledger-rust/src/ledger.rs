//! The money. docs/payments.md gives the rules.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Deserialize, Serialize)]
pub enum State {
    Authorized,
    Captured,
    Voided,
    Refunded,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Account {
    pub balance: u64,
    pub held: u64,
}

/// The payer, the merchant, the amount and the state.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Payment(usize, usize, u64, State);

#[derive(Deserialize, Serialize)]
pub struct Ledger {
    pub requests: u64,
    accounts: Vec<Account>,
    capacity: usize,
    dropped: u64,
    payments: VecDeque<Payment>,
}

/// The two numbers of a reply.
type Pair = Result<(u64, u64), Refusal>;

fn take(from: &mut u64, amount: u64) -> Result<u64, Refusal> {
    *from = from.checked_sub(amount).ok_or(Refusal::InsufficientFunds)?;
    Ok(amount)
}

impl Ledger {
    pub fn new(accounts: usize, balance: u64, capacity: usize) -> Self {
        let accounts = vec![Account { balance, held: 0 }; accounts];
        Ledger { requests: 0, accounts, capacity, dropped: 0, payments: VecDeque::new() }
    }

    fn index(&self, number: u64) -> Result<usize, Refusal> {
        let exists = number < self.accounts.len() as u64;
        exists.then_some(number as usize).ok_or(Refusal::UnknownAccount)
    }

    pub fn account(&self, number: u64) -> Result<Account, Refusal> {
        Ok(self.accounts[self.index(number)?])
    }

    pub fn total(&self) -> u64 {
        self.accounts.iter().map(|account| account.balance + account.held).sum()
    }

    /// Returns both balances.
    pub fn transfer(&mut self, from: u64, to: u64, amount: u64) -> Pair {
        let (from, to) = (self.index(from)?, self.index(to)?);
        self.accounts[to].balance += take(&mut self.accounts[from].balance, amount)?;
        Ok((self.accounts[from].balance, self.accounts[to].balance))
    }

    /// Returns the payment's number, and the payer's balance.
    pub fn authorize(&mut self, payer: u64, merchant: u64, amount: u64) -> Pair {
        let (payer, merchant) = (self.index(payer)?, self.index(merchant)?);
        let account = &mut self.accounts[payer];
        account.held += take(&mut account.balance, amount)?;
        self.payments.push_back(Payment(payer, merchant, amount, State::Authorized));
        if self.payments.len() > self.capacity {
            self.payments.pop_front();
            self.dropped += 1;
        }
        Ok((self.dropped + self.payments.len() as u64, account.balance))
    }

    /// Returns the balances of the payer and of the merchant.
    pub fn advance(&mut self, number: u64, next: State) -> Pair {
        let index = number.checked_sub(self.dropped + 1).and_then(|index| index.try_into().ok());
        let payment = index.and_then(|index| self.payments.get_mut(index));
        let payment = payment.ok_or(Refusal::UnknownPayment)?;
        let Payment(payer, merchant, amount, state) = *payment;
        let (from, to) = match (state, next) {
            (State::Authorized, State::Captured) => (&mut self.accounts[payer].held, merchant),
            (State::Authorized, State::Voided) => (&mut self.accounts[payer].held, payer),
            (State::Captured, State::Refunded) => (&mut self.accounts[merchant].balance, payer),
            _ => return Err(Refusal::WrongState),
        };
        take(from, amount)?;
        self.accounts[to].balance += amount;
        payment.3 = next;
        Ok((self.accounts[payer].balance, self.accounts[merchant].balance))
    }
}
