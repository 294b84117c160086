# The follower's disk fills and is freed. Finished backups and rewinds meet a power cut. A history spans an upgrade. Its argument is the program of 0.4.0.
from lib import *
import lib,fcntl,struct,sys
sh=lambda x:subprocess.run(x,shell=True,check=True)
OLD=sys.argv[1]; NEW=lib.BIN
lib.BIN=OLD; c=Cluster(3,3,3,base=27000); lib.BIN=NEW
D=c.d+'/disk'; sh(f'mkdir {D}; mkfs.ext4 -q -m 0 {D}.img 200M >/dev/null; mount -o loop {D}.img {D}'); atexit.register(lambda:os.system(f'umount -l {D}'))
def cut():
    fd=os.open(D,os.O_RDONLY); fcntl.ioctl(fd,0x8004587D,struct.pack('I',2)); os.close(fd); sh(f'umount {D}; mount -o loop {D}.img {D}')
acks=[]
def w():
    while 1:
        n=len(acks)+1; b=time.time(); insist(c,'ONCE',rid(),'EVAL',"redis.call('SET',KEYS[2],ARGV[1],'PX',300) return redis.call('INCR',KEYS[1])",2,'{a}n','{a}pad%d'%(n%50),os.urandom(3000)); acks.append((b,time.time())); time.sleep(.01)
threading.Thread(target=w,daemon=True).start()
H=D+'/h'; follow=lambda:c.spawn('backup','--follow','--out',H,log='f'); f=follow(); times=[]
def mark(what): time.sleep(3); times.append((what,round(time.time(),3))); time.sleep(2)
for i in range(3): c.kill(i); c.serve=[NEW,'serve']; c.start(i); c.ready(); time.sleep(1)
time.sleep(4); mark('upgraded')
c.kill(1); c.serve=[OLD,'serve']; c.start(1); c.ready(); mark('one is back'); c.kill(1); c.serve=[NEW,'serve']; c.start(1); c.ready()
print(c.run('finalize')[1][-80:]); times.append(('at finalize',round(time.time(),3))); mark('finalized')
os.system(f'cat /dev/zero > {D}/filler 2>/dev/null; cat /dev/zero >> {D}/filler 2>/dev/null'); mark('full'); f.kill(); f.wait(); f=follow(); mark('full, restarted'); print('follower',f.poll())
os.remove(D+'/filler'); mark('freed'); time.sleep(2); f.kill(); f.wait(); print(open(c.d+'/f.log').read())
for i,(what,T) in enumerate(times):
    out=f'{D}/r{i}/deep'; rc,o=c.run('rewind','--from',H,'--to',iso(T),'--out',out); cut()
    if rc: print(what,'REFUSED',o[-300:]); continue
    r=Cluster(1,1,1,base=27040,first=('restore','--from',out)); m=int(insist(r,'GET','{a}n')); r.close(); print(what,'ok' if acks[m][1]>=T-.001 and acks[m-1][0]<=T+.1 else 'BROKEN')
print(c.run('backup','--out',D+'/b/x')[0]); cut(); print(c.run('verify','--from',D+'/b/x')[1][-60:])
