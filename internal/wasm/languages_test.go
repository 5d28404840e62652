package wasm_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
)

var (
	rustSeed = flag.Uint64("rust-seed", 0, "the seed of the generated Rust")
	rounds   = flag.Int("rounds", 24, "how many runs of Go to compare, and an eighth of those of Rust")
)

// agree runs a module on both engines, with each number below a count as its payload.
func agree(t *testing.T, code []byte, count int) {
	t.Helper()
	limits := abi.Limits{Fuel: 20 * defaults.Fuel, MemoryMiB: defaults.MemoryMiB}
	compiled, interpreted := load(t, code, wasm.Options{}), load(t, code, wasm.Options{Interpreter: true})
	for number := range count {
		payload := fmt.Sprintf("%08d", number)
		got, want := run(t, compiled, execution(payload), limits), run(t, interpreted, execution(payload), limits)
		if want.Status != 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("for %d the compiler gave %+v, and the interpreter %+v", number, got, want)
		}
	}
}

func TestM2TheCompilerComputesGoRightly(t *testing.T) {
	t.Parallel()
	agree(t, builtOr(t, func() []byte { return workout(t) }), *rounds)
}

func TestM2TheCompilerComputesRustRightly(t *testing.T) {
	t.Parallel()
	agree(t, builtOr(t, func() []byte { return randomRust(t) }), 8**rounds)
}

func workout(t testing.TB) []byte {
	return moduletest.Go(t, "internal/wasm/testdata/workout", "Contract")
}

// builtOr takes the module that a test on another processor has built, if there is one.
func builtOr(t *testing.T, build func() []byte) []byte {
	path := os.Getenv(moduleVariable)
	if path == "" {
		return build()
	}
	code, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return code
}

// rustProgram calls one of the functions in a table, with several inputs. The payload's digits say which.
const rustProgram = `#![allow(warnings)]
#[link(wasm_import_module = "ferry")]
extern "C" { fn take(to: *mut u8); fn output(data: *const u8, size: usize); }
#[inline(never)] fn book(to: &mut [u64; 32], a: f64, b: f64) { to[30] ^= a.to_bits(); to[31] ^= b.to_bits(); }
#[no_mangle] pub extern "C" fn ferry_start() -> u32 { 2 }
#[no_mangle] pub extern "C" fn ferry_run(_: u32, size: usize) -> u32 {
  let mut input = vec![0u8; size];
  unsafe { take(input.as_mut_ptr()) };
  let number = input[2..10].iter().fold(0, |sum, digit| sum * 10 + (digit - b'0') as usize);
  let (mut state, mut text) = (number as u64 + 1, String::new());
  for _ in 0..8 {
    let mut words = [0u64; 32];
    for word in &mut words {
      state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
      *word = if state >> 61 == 0 { 0 } else { ((state as i64) >> (state >> 20 & 63)) as u64 };
    }
    let sum = FUNCTIONS[number % FUNCTIONS.len()](&mut words);
    text += &format!("{:x} {:e} ", words.iter().fold(sum, |a, b| a.rotate_left(5) ^ b), sum as f64 / 7.0);
  }
  unsafe { output(text.as_ptr(), text.len()) };
  0
}
`

// randomRust builds functions that keep many values of each type while they compute with them.
func randomRust(t testing.TB) []byte {
	random := rand.New(rand.NewPCG(*rustSeed, 0))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	source, table := strings.Builder{}, ""
	for function := range 8 * *rounds {
		table += fmt.Sprintf("f%d, ", function)
		fmt.Fprintf(&source, "fn f%d(w: &mut [u64; 32]) -> u64 {\n", function)
		kinds := make([]string, 4+random.IntN(40))
		for i := range kinds {
			kinds[i] = pick("f64", "f64", "f32", "i8", "i16", "i32", "u32", "i64", "u64")
			fmt.Fprintf(&source, "let mut v%d = w[%d] as i64 as %s;\n", i, random.IntN(32), kinds[i])
		}
		for range 4 + random.IntN(20) {
			to := random.IntN(len(kinds))
			form := pick("A.wrapping_mul(B)", "A.checked_rem(B).unwrap_or(C)", "A.checked_div(B).unwrap_or(C)",
				"A % 97", "A.count_ones()", "A.leading_zeros()", "A.trailing_zeros()", "A.rotate_left(B as u32)",
				"A.min(B)",
				"A.saturating_add(B)", "if A & B > 0 { book(w, 1.0, 2.0); B } else { C }", "if A < B { B } else { C }")
			if kinds[to][0] == 'f' {
				form = pick("A * B + C", "A / B", "A.abs().sqrt()", "A.max(B)", "A.copysign(B)", "A.floor()",
					"if w[0] & 1 == 0 { A } else { B }", "if A < B { C } else { A }",
					"{ book(w, A as f64, B as f64); C }")
			}
			for _, name := range []string{"A", "B", "C"} {
				form = strings.ReplaceAll(form, name, fmt.Sprintf("(v%d as %s)", random.IntN(len(kinds)), kinds[to]))
			}
			statement := fmt.Sprintf("v%d = (%s) as %s;", to, form, kinds[to])
			fmt.Fprintf(&source, pick("%s\n", "%s\n", "%s\n", "for _ in 0..w[1] %% 3 { %s }\n"), statement)
		}
		source.WriteString("let mut sum = 0u64;\n")
		for _, i := range random.Perm(len(kinds)) {
			fmt.Fprintf(&source, "sum = sum.rotate_left(7) ^ (v%d as f64).to_bits() ^ v%[1]d as u64;\n", i)
		}
		source.WriteString("sum }\n")
	}
	fmt.Fprintf(&source, "static FUNCTIONS: &[fn(&mut [u64; 32]) -> u64] = &[%s];\n", table)
	return moduletest.RustSource(t, rustProgram+source.String())
}
