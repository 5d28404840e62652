// A PKCS#11 module that is SoftHSM, with tokens that say that one try of the PIN is left.
#include <dlfcn.h>

typedef unsigned long ulong;

enum { functionCount = 68, getTokenInfo = 6, flagsOffset = 96, finalTry = 0x20000 };

static struct list {
	unsigned char version[2];
	void *functions[functionCount];
} own, *inner;

static ulong tokenInfo(ulong slot, char *info) {
	ulong result = ((ulong (*)(ulong, char *))inner->functions[getTokenInfo])(slot, info);
	*(ulong *)(info + flagsOffset) |= finalTry;
	return result;
}

ulong C_GetFunctionList(struct list **list) {
	ulong result = ((ulong (*)(struct list **))dlsym(dlopen(MODULE, RTLD_NOW), "C_GetFunctionList"))(&inner);
	own = *inner;
	own.functions[getTokenInfo] = tokenInfo;
	*list = &own;
	return result;
}
