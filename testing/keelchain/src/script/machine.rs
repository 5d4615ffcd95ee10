//! A stack machine for scripts from before taproot, with only the opcodes that signatures, hashlocks
//! and timelocks need.
//!
//! Those scripts are often not Miniscript: BIP 65 and BIP 199 drop a timelock's operand, for one. It
//! keeps Bitcoin's relay rules as well as its consensus rules, so a signature is valid or empty, and
//! each value has one encoding.

use super::{Reason, require};
use bitcoin::hashes::{Hash, hash160, ripemd160, sha256, sha256d};
use bitcoin::opcodes::{Class, ClassifyContext, Opcode, all::*};
use bitcoin::script::{Instruction, read_scriptbool, read_scriptint, write_scriptint};
use bitcoin::{Script, Sequence, Transaction, TxIn, absolute::LockTime};

// Bitcoin's limits.
const SCRIPT_BYTES_MAX: usize = 10_000;
const ITEM_BYTES_MAX: usize = 520;
const ITEMS_MAX: usize = 1_000;
const OPCODES_MAX: usize = 201;
const MULTISIG_KEYS_MAX: usize = 20;

/// Beside pushes and branches. Any other opcode fails a script, even in a branch that isn't taken.
#[rustfmt::skip]
const OPCODES: [Opcode; 26] = [
    OP_VERIFY, OP_EQUAL, OP_EQUALVERIFY, OP_BOOLAND, OP_BOOLOR, OP_NOT, OP_0NOTEQUAL, OP_ADD, OP_SIZE,
    OP_DUP, OP_IFDUP, OP_DROP, OP_2DROP, OP_SWAP, OP_TOALTSTACK, OP_FROMALTSTACK,
    OP_SHA256, OP_HASH256, OP_RIPEMD160, OP_HASH160, OP_CLTV, OP_CSV,
    OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CHECKMULTISIG, OP_CHECKMULTISIGVERIFY,
];

pub(super) type Item = Vec<u8>;

/// One run of one script. `signs` says whether a signature is valid for a key.
pub(super) struct Machine<'a, F> {
    transaction: &'a Transaction,
    input: &'a TxIn,
    signs: F,
    stack: Vec<Item>,
    aside: Vec<Item>,
    opcodes: usize,
}

impl<'a, F: FnMut(&[u8], &[u8]) -> bool> Machine<'a, F> {
    pub fn new(transaction: &'a Transaction, index: usize, stack: Vec<Item>, signs: F) -> Self {
        let input = &transaction.input[index];
        Self { transaction, input, signs, stack, aside: Vec::new(), opcodes: 0 }
    }

    /// Succeeds if `script` leaves one item, and that is true.
    pub fn run(mut self, script: &Script) -> Result<(), Reason> {
        let are_small = self.stack.iter().all(|item| item.len() <= ITEM_BYTES_MAX);
        require(are_small && script.len() <= SCRIPT_BYTES_MAX, Reason::TooLarge)?;
        let mut branches = Vec::new();
        for instruction in script.instructions_minimal() {
            let instruction = instruction.map_err(|_| Reason::NonMinimalScript)?;
            let is_taken = branches.iter().all(|it| *it);
            match (pushed(instruction)?, instruction.opcode()) {
                (Some(item), _) => self.stack.extend(is_taken.then_some(item)),
                (None, opcode) => {
                    self.opcodes += 1;
                    self.step(
                        opcode.expect("what is no push is an opcode"),
                        is_taken,
                        &mut branches,
                    )?;
                }
            }
            let items = self.stack.len() + self.aside.len();
            require(items <= ITEMS_MAX && self.opcodes <= OPCODES_MAX, Reason::TooLarge)?;
        }
        holds(branches.is_empty(), "a branch doesn't end")?;
        holds(
            matches!(&self.stack[..], [it] if read_scriptbool(it)),
            "it doesn't leave one true item",
        )
    }

    fn step(
        &mut self,
        opcode: Opcode,
        is_taken: bool,
        branches: &mut Vec<bool>,
    ) -> Result<(), Reason> {
        match opcode {
            OP_IF | OP_NOTIF => branches.push(is_taken && self.pop_flag()? == (opcode == OP_IF)),
            OP_ELSE | OP_ENDIF => {
                let branch = branches.pop().ok_or_else(|| unsatisfied("no branch is open"))?;
                branches.extend((opcode == OP_ELSE).then_some(!branch));
            }
            _ if !OPCODES.contains(&opcode) => return Err(Reason::Opcode(opcode.to_string())),
            _ if is_taken => self.execute(opcode)?,
            _ => {}
        }
        Ok(())
    }

    fn execute(&mut self, opcode: Opcode) -> Result<(), Reason> {
        let result = match opcode {
            OP_VERIFY => return holds(read_scriptbool(&self.pop()?), "a check fails"),
            OP_EQUALVERIFY => return holds(self.pop()? == self.pop()?, "two items differ"),
            OP_CHECKSIGVERIFY => return require(self.check_signature()?, Reason::Signature),
            OP_CHECKMULTISIGVERIFY => return require(self.check_multisig()?, Reason::Signature),
            OP_CLTV => return self.check_absolute_lock(),
            OP_CSV => return self.check_relative_lock(),
            OP_DROP => return self.pop().map(drop),
            OP_2DROP => return self.pop_many(2).map(drop),
            OP_TOALTSTACK => return self.pop().map(|item| self.aside.push(item)),
            OP_FROMALTSTACK => self.aside.pop().ok_or(Reason::WitnessItems)?,
            OP_IFDUP if !read_scriptbool(self.top()?) => return Ok(()),
            OP_DUP | OP_IFDUP => self.top()?.clone(),
            OP_SWAP => {
                let (top, below) = (self.pop()?, self.pop()?);
                self.stack.push(top);
                below
            }
            OP_SIZE => number(self.top()?.len() as i64),
            OP_EQUAL => number(self.pop()? == self.pop()?),
            OP_NOT => number(self.pop_number()? == 0),
            OP_0NOTEQUAL => number(self.pop_number()? != 0),
            OP_BOOLAND => number((self.pop_number()? != 0) & (self.pop_number()? != 0)),
            OP_BOOLOR => number((self.pop_number()? != 0) | (self.pop_number()? != 0)),
            // A threshold counts the conditions that are met. No other sum is allowed.
            OP_ADD => match [self.pop_number()?, self.pop_number()?] {
                [count, met @ (0 | 1)] | [met @ (0 | 1), count] => number(count + met),
                _ => return Err(Reason::Opcode(opcode.to_string())),
            },
            OP_SHA256 => sha256::Hash::hash(&self.pop()?)[..].to_vec(),
            OP_HASH256 => sha256d::Hash::hash(&self.pop()?)[..].to_vec(),
            OP_RIPEMD160 => ripemd160::Hash::hash(&self.pop()?)[..].to_vec(),
            OP_HASH160 => hash160::Hash::hash(&self.pop()?)[..].to_vec(),
            OP_CHECKSIG => number(self.check_signature()?),
            OP_CHECKMULTISIG => number(self.check_multisig()?),
            _ => return Err(Reason::Opcode(opcode.to_string())),
        };
        self.stack.push(result);
        Ok(())
    }

    fn check_signature(&mut self) -> Result<bool, Reason> {
        let (keys, signatures) = (self.pop_many(1)?, self.pop_many(1)?);
        self.check_in_order(&signatures, &keys)
    }

    fn check_multisig(&mut self) -> Result<bool, Reason> {
        let keys = self.pop_list(MULTISIG_KEYS_MAX)?;
        let signatures = self.pop_list(keys.len())?;
        self.opcodes += keys.len();
        holds(self.pop()?.is_empty(), "a multisig's extra item must be empty")?;
        self.check_in_order(&signatures, &keys)
    }

    /// Whether each signature is by one of `keys`, in their order. Only empty ones may fail.
    fn check_in_order(&mut self, signatures: &[Item], keys: &[Item]) -> Result<bool, Reason> {
        let mut keys = keys.iter();
        let are_valid = signatures.iter().all(|it| keys.any(|key| (self.signs)(it, key)));
        require(are_valid || signatures.iter().all(Vec::is_empty), Reason::Signature)?;
        Ok(are_valid)
    }

    fn check_absolute_lock(&self) -> Result<(), Reason> {
        let lock = LockTime::from_consensus(self.lock()?);
        require(self.input.enables_lock_time(), Reason::AbsoluteLockWithFinalSequence)?;
        holds(lock.is_implied_by(self.transaction.lock_time), "the lock time is too early")
    }

    fn check_relative_lock(&self) -> Result<(), Reason> {
        let Some(lock) = Sequence(self.lock()?).to_relative_lock_time() else { return Ok(()) };
        require(self.transaction.version.0 >= 2, Reason::RelativeLockInVersionOne)?;
        holds(lock.is_implied_by_sequence(self.input.sequence), "the sequence is too short")
    }

    /// A timelock's operand, which stays on the stack. From 2^31 on it takes a fifth byte for its sign.
    fn lock(&self) -> Result<u32, Reason> {
        let lock = match self.top()?[..] {
            [a, b, c, d @ 0x80..=0xff, 0] => Some(u32::from_le_bytes([a, b, c, d])),
            ref bytes => read_scriptint(bytes).ok().and_then(|it| it.try_into().ok()),
        };
        lock.ok_or_else(|| unsatisfied("a timelock is out of range"))
    }

    fn top(&self) -> Result<&Item, Reason> {
        self.stack.last().ok_or(Reason::WitnessItems)
    }

    fn pop(&mut self) -> Result<Item, Reason> {
        self.stack.pop().ok_or(Reason::WitnessItems)
    }

    fn pop_many(&mut self, count: usize) -> Result<Vec<Item>, Reason> {
        let first = self.stack.len().checked_sub(count).ok_or(Reason::WitnessItems)?;
        Ok(self.stack.split_off(first))
    }

    /// A count of at most `most`, and so many items below it.
    fn pop_list(&mut self, most: usize) -> Result<Vec<Item>, Reason> {
        let count = usize::try_from(self.pop_number()?).ok().filter(|it| *it <= most);
        self.pop_many(count.ok_or_else(|| unsatisfied("a multisig's count is out of range"))?)
    }

    fn pop_number(&mut self) -> Result<i64, Reason> {
        read_scriptint(&self.pop()?).map_err(|error| unsatisfied(&error.to_string()))
    }

    fn pop_flag(&mut self) -> Result<bool, Reason> {
        let flag = self.pop()?;
        holds(matches!(flag[..], [] | [1]), "a branch takes 0 or 1").map(|()| !flag.is_empty())
    }
}

/// What `instruction` pushes, if it is a push.
pub(super) fn pushed(instruction: Instruction) -> Result<Option<Item>, Reason> {
    match instruction {
        Instruction::PushBytes(bytes) if bytes.len() > ITEM_BYTES_MAX => Err(Reason::TooLarge),
        Instruction::PushBytes(bytes) => Ok(Some(bytes.as_bytes().to_vec())),
        Instruction::Op(opcode) => Ok(match opcode.classify(ClassifyContext::Legacy) {
            Class::PushNum(value) => Some(number(value)),
            _ => None,
        }),
    }
}

fn number(value: impl Into<i64>) -> Item {
    let mut bytes = [0; 8];
    let length = write_scriptint(&mut bytes, value.into());
    bytes[..length].to_vec()
}

fn unsatisfied(why: &str) -> Reason {
    Reason::Unsatisfied(why.to_owned())
}

fn holds(condition: bool, otherwise: &str) -> Result<(), Reason> {
    if condition { Ok(()) } else { Err(unsatisfied(otherwise)) }
}
